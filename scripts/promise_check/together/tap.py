"""The underlay's NATs and shapers, and a tap that notes every data message."""

import struct

from .. import wire
from ..host import shell
from ..workload import ACME, BOLT
from . import workload as w

TAPPED = "tapped"
# The time, the last bytes of the two addresses, the message's size, its ECN field, and a sealed packet's tag or 0.
NOTE = struct.Struct("=fBBHBQ")
IP_UDP = 28


def build() -> int:
    tun = wire.build(w, w.NODES, w.XDP)
    for node in w.BEHIND_NAT:
        nat = f"nat-{node}"
        shell(f"""ip netns add {nat}
            ip -n {node} link set eth0 netns {nat} name uplink
            ip -n {nat} address add {w.underlay(node)}/30 dev uplink
            ip -n {nat} link set uplink up
            ip -n {nat} route add default via {w.underlay(node, 1)}
            ip -n {nat} link add lan up type veth peer name eth0 netns {node}
            ip -n {nat} address add 192.168.0.1/30 dev lan
            ip -n {node} address add 192.168.0.2/30 dev eth0
            ip -n {node} link set eth0 up
            ip -n {node} route add default via 192.168.0.1
            nsenter --net=/run/netns/{nat} sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
            nsenter --net=/run/netns/{nat} nft 'table ip nat {{
                chain out {{ type nat hook postrouting priority 100; oifname uplink masquerade; }}
                chain own {{ type filter hook input priority 0; iifname uplink drop; }}
            }}'""")
    for tunnel in w.SHAPED:
        for a, b in [(tunnel.a, tunnel.b), (tunnel.b, tunnel.a)]:
            shell(f"""tc qdisc add dev to-{b} root handle 1: htb
                tc class add dev to-{b} parent 1: classid 1:1 htb rate 1gbit quantum 1514
                tc qdisc add dev to-{b} parent 1:1 tbf {w.TBF}
                tc filter add dev to-{b} parent 1: protocol ip u32 match ip src {w.underlay(a)} flowid 1:1""")
    for node in w.MEMBERS:
        shell("\n".join(f"ip -n {node} address add {w.address(node, tenant)} dev lo" for tenant in (ACME, BOLT)))
    return tun


def damaged(packet: bytes, end: int) -> bytes:
    """Changes three words before `end` so that a hop message's checksum still holds, and only the far end can tell."""
    at = IP_UDP + (end - IP_UDP - 12) // 4 * 4
    words = [(word + by) % (2**32 - 1) for word, by in zip(struct.unpack_from("<3I", packet, at), (1, -2, 1), strict=True)]
    return packet[: IP_UDP - 2] + bytes(2) + packet[IP_UDP:at] + struct.pack("<3I", *words) + packet[at + 12 :]


def shape(tun: int, zero: float, outages: wire.Outages) -> dict[str, object]:
    """The line from c1 to d1 repeats every tenth message all through the run, and for a while damages sealed packets."""
    faulty = tuple(int(w.underlay(node).split(".")[-1]) for node in ("c1", "d1"))
    harm = {"repeated": 0, "damaged": 0}
    with open(TAPPED, "wb") as notes:

        def tap(now: float, packet: bytes) -> list[bytes]:
            size, ends = len(packet) - IP_UDP, (packet[15], packet[19])
            if size <= 32 or size % 16 or packet[IP_UDP : IP_UDP + 4] != b"\4\0\0\0":
                return [packet]
            # Only a hop message has a length here. The sealed packet's tag, at its end, is the same on every hop.
            end = IP_UDP + 24 + int.from_bytes(packet[IP_UDP + 13 : IP_UDP + 15], "little")
            tag = int.from_bytes(packet[end - 8 : end], "little") if end > IP_UDP + 24 else 0
            notes.write(NOTE.pack(now, *ends, size, packet[1] & 3, tag))
            if ends == faulty and tag and w.DAMAGE <= now < w.DAMAGE + w.FAULT_LASTS:
                harm["damaged"] += 1
                return [damaged(packet, end)]
            if ends == faulty and packet[IP_UDP + 8] % 10 == 0:
                harm["repeated"] += 1
                return [packet, packet]
            return [packet]

        return wire.shape(w, tun, zero, outages, tap) | harm
