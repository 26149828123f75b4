"""The underlay. Each node has one veth device, since XDP needs Ethernet, and all packets meet in one shaper."""

import fcntl
import heapq
import os
import select
import socket
import struct
import time
from array import array
from collections.abc import Callable

from .host import be_punctual, lateness, shell
from .workload import BUFFER_S, Workload

MARK = b"in the clear"
# For each direction of a tunnel, the spans of time in which it drops everything.
Outages = dict[tuple[str, str], list[tuple[float, float]]]
# It sees each packet that a node sends into a tunnel, with the time, and returns what the tunnel gets instead.
Tap = Callable[[float, bytes], list[bytes]]


def build(w: Workload, nodes: list[str], xdp: list[str]) -> int:
    """Returns the TUN device through which this namespace passes all that the nodes send, by default routes too."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    tunsetiff, tun_without_header = 0x400454CA, 0x1001
    fcntl.ioctl(tun, tunsetiff, struct.pack("16sH22x", b"shaper", tun_without_header))
    shell("""cd /proc/sys/net/ipv4
        echo 1 >ip_forward
        for device in all default shaper; do echo 0 >conf/$device/rp_filter; done
        ip link set shaper up txqueuelen 10000
        ip route add default dev shaper table 9""")
    for node in nodes:
        shell(f"""ip netns add {node}
            ip link add to-{node} type veth peer name eth0 netns {node}
            ip address add {w.underlay(node, 1)}/30 dev to-{node}
            ip link set to-{node} up
            ip rule add iif to-{node} table 9
            ip -n {node} address add {w.underlay(node)}/30 dev eth0
            ip -n {node} link set lo up
            ip -n {node} link set eth0 up
            ip -n {node} route add default via {w.underlay(node, 1)}""")
    for node in xdp:
        # A veth takes its peer's XDP frames only with GRO.
        shell(f"ethtool -K to-{node} gro on")
    return tun


def shape(w: Workload, tun: int, zero: float, outages: Outages, tap: Tap = lambda _, packet: [packet]) -> dict[str, object]:
    """Gives each tunnel its delay, queue and outages, and notes each overlay packet that is not encrypted."""
    be_punctual()
    lines = {
        socket.inet_aton(w.underlay(a)) + socket.inet_aton(w.underlay(b)): (tunnel, outages.get((a, b), []))
        for tunnel in w.TUNNELS
        for a, b in [(tunnel.a, tunnel.b), (tunnel.b, tunnel.a)]
    }
    free = dict.fromkeys(lines, float("-inf"))
    under_way: list[tuple[float, bytes]] = []
    late, leaks = array("f"), []
    while (now := time.time() - zero) < w.REPORTS_IN:
        if under_way and under_way[0][0] <= now:
            due, packet = heapq.heappop(under_way)
            os.write(tun, packet)
            if due > 0:
                late.append(now - due)
        wait = max(0, under_way[0][0] - now) if under_way else 0.01
        if not select.select([tun], [], [], wait)[0]:
            continue
        packet, now = os.read(tun, 2000), time.time() - zero
        if packet[0] >> 4 != 4:
            continue
        if MARK in packet or packet[16] in (10, 172):
            leaks.append(f"{socket.inet_ntoa(packet[12:16])}>{socket.inet_ntoa(packet[16:20])} at {now:.2f} s")
        if (ends := packet[12:20]) in lines:
            tunnel, spans = lines[ends]
            for each in tap(now, packet):
                if free[ends] - now <= BUFFER_S and not any(start <= now < end for start, end in spans):
                    free[ends] = max(free[ends], now) + len(each) * 8e-6 / tunnel.mbit
                    heapq.heappush(under_way, (free[ends] + tunnel.ms / 1e3, each))
    return {"late": lateness(late), "packets": len(late), "leaks": leaks}
