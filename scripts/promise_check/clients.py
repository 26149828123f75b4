"""The clients, which record what they send and what arrives."""

import heapq
import random
import select
import socket
import struct
import threading
import time
from hashlib import shake_128
from typing import TypedDict

from .host import be_punctual, lateness, namespace, sleep_until
from .wire import MARK
from .workload import Flow, Workload

SO_TIMESTAMPNS, IP_FREEBIND = 35, 15
BLOCK = 4096


class Trace(TypedDict):
    """One flow's packets, or one stream's blocks: when each was sent, and each arrival's number and time."""

    sent: list[float]
    got: list[tuple[int, float]]
    errors: list[str]


def payload(place: int, number: int, size: int) -> bytes:
    head = struct.pack("!II", number, place) + MARK
    return head + shake_128(head).digest(size - len(head))


def ends(w: Workload, flow: Flow, kind: int, port: int) -> tuple[socket.socket, socket.socket]:
    def bound(node: str, network: str) -> socket.socket:
        with namespace(node):
            end = socket.socket(type=kind)
        end.setsockopt(socket.IPPROTO_IP, IP_FREEBIND, 1)
        end.bind((w.address(node, network), port))
        return end

    return bound(flow.sender, flow.source), bound(flow.receiver, flow.destination)


def play_udp(w: Workload, zero: float, seed: int) -> dict[str, object]:
    be_punctual()
    draw = random.Random(seed)
    traces = [Trace(sent=[], got=[], errors=[]) for _ in w.FLOWS]
    pairs = [ends(w, flow, socket.SOCK_DGRAM, w.first_port(flow.kind) + place) for place, flow in enumerate(w.FLOWS)]
    places = {receiver: place for place, (_, receiver) in enumerate(pairs)}
    for receiver in places:
        receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    turns = sorted((flow.start + draw.random() / flow.pps, place) for place, flow in enumerate(w.FLOWS))
    late = []
    while (now := time.time() - zero) < w.END + 5:
        if turns and turns[0][0] <= now:
            due, place = heapq.heappop(turns)
            (sender, receiver), flow, sent = pairs[place], w.FLOWS[place], traces[place]["sent"]
            data = payload(place, len(sent), flow.size)
            late.append(now - due)
            sent.append(time.time() - zero)
            try:
                sender.sendto(data, socket.MSG_DONTWAIT, receiver.getsockname())
            except OSError:
                traces[place]["errors"].append("refused")
            if due + 1 / flow.pps < min(flow.stop, w.END):
                heapq.heappush(turns, (due + 1 / flow.pps, place))
        wait = max(0, zero + turns[0][0] - time.time()) if turns else 0.1
        for receiver in select.select(places, [], [], wait)[0]:
            data, notes, _, _ = receiver.recvmsg(2000, 64)
            place, number = places[receiver], int.from_bytes(data[:4], "big")
            seconds, nanoseconds = struct.unpack("ll", notes[0][2])
            if data == payload(place, number, w.FLOWS[place].size):
                traces[place]["got"].append((number, seconds - zero + nanoseconds / 1e9))
            else:
                traces[place]["errors"].append("damaged")
    return {"traces": traces, "late": lateness(late)}


def play_tcp(w: Workload, zero: float) -> list[Trace]:
    traces = [Trace(sent=[], got=[], errors=[]) for _ in w.STREAMS]

    def send(place: int, sender: socket.socket, listener: socket.socket) -> None:
        sent, pace = traces[place]["sent"], w.STREAMS[place].pps
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * BLOCK)
        sender.connect(listener.getsockname())
        while (now := time.time() - zero) < w.END:
            sender.sendall(payload(place, len(sent), BLOCK))
            sent.append(now)
            if pace:
                time.sleep(1 / pace)

    def receive(place: int, _: socket.socket, listener: socket.socket) -> None:
        got, stream = traces[place]["got"], listener.accept()[0].makefile("rb")
        while stream.read(BLOCK) == payload(place, len(got), BLOCK):
            got.append((len(got), time.time() - zero))
        raise OSError("damaged or cut short")

    def note(failure: threading.ExceptHookArgs) -> None:
        assert failure.thread
        traces[int(failure.thread.name)]["errors"].append(f"{failure.exc_value} at {time.time() - zero:.1f} s")

    threading.excepthook = note
    pairs = [ends(w, stream, socket.SOCK_STREAM, 5000 + place) for place, stream in enumerate(w.STREAMS)]
    sleep_until(zero)
    for place, (sender, listener) in enumerate(pairs):
        listener.listen()
        for half in (receive, send):
            threading.Thread(target=half, args=(place, sender, listener), name=str(place), daemon=True).start()
    sleep_until(zero + w.END + 10)
    return traces
