"""A server's side of HTTP/2 without TLS. It frames by hand, since it must go on answering after its GOAWAY."""
import importlib
import math
import random
import struct
from collections.abc import Callable, Iterator

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INTERNAL_ERROR, REFUSED_STREAM, MAX_CONCURRENT_STREAMS = 2, 7, 3
PREFACE_BYTES, HEAD_BYTES = 24, 9


class Connection:
    """Takes 250 requests at once, and 1,000 in all. It refuses one stream in two hundred."""

    def __init__(
        self,
        write: Callable[[bytes], None],
        on_request: Callable[[int, dict[str, str], bytes], None],
        on_reset: Callable[[int], None],
    ) -> None:
        self.write, self.on_request, self.on_reset = write, on_request, on_reset
        hpack = importlib.import_module("hpack")
        self.decoder, self.encoder = hpack.Decoder(), hpack.Encoder()
        self.unread, self.skip, self.taken, self.last_stream = b"", PREFACE_BYTES, 0, math.inf
        self.partial: dict[int, tuple[dict[str, str], bytearray]] = {}
        write(frame(SETTINGS, 0, 0, struct.pack("!HI", MAX_CONCURRENT_STREAMS, 250)))
        write(frame(WINDOW_UPDATE, 0, 0, struct.pack("!I", 1 << 30)))

    def receive(self, data: bytes) -> None:
        self.unread += data
        for kind, flags, stream, payload in self.whole_frames():
            if kind in (SETTINGS, PING) and not flags & ACK:
                self.write(frame(kind, ACK, 0, payload if kind == PING else b""))
            elif kind == HEADERS:
                self.partial[stream] = dict(self.decoder.decode(payload)), bytearray()
            elif kind == RST_STREAM:
                self.on_reset(stream)
            elif kind == DATA:
                self.partial[stream][1].extend(payload)
                if flags & END_STREAM:
                    self.admit(stream, *self.partial.pop(stream))

    def whole_frames(self) -> Iterator[tuple[int, int, int, bytes]]:
        at = self.skip
        while len(self.unread) >= (end := at + HEAD_BYTES + int.from_bytes(self.unread[at : at + 3], "big")):
            kind, flags, stream = struct.unpack_from("!BBI", self.unread, at + 3)
            yield kind, flags, stream, self.unread[at + HEAD_BYTES : end]
            at = end
        self.unread, self.skip = self.unread[at:], max(0, at - len(self.unread))

    def admit(self, stream: int, headers: dict[str, str], body: bytearray) -> None:
        if stream > self.last_stream:
            return
        if random.random() < 0.005:
            return self.reset(stream, REFUSED_STREAM)
        self.taken += 1
        if self.taken == 1000:
            self.last_stream = max([stream, *self.partial])
            self.write(frame(GOAWAY, 0, 0, struct.pack("!II", self.last_stream, 0)))
        self.on_request(stream, headers, bytes(body))

    def respond(self, stream: int, status: int, body: bytes, is_whole: bool) -> None:
        head = self.encoder.encode([(":status", str(status)), ("content-type", "application/json")])
        self.write(frame(HEADERS, END_HEADERS, stream, head) + frame(DATA, END_STREAM * is_whole, stream, body))

    def finish(self, stream: int, rest: bytes) -> None:
        self.write(frame(DATA, END_STREAM, stream, rest))

    def reset(self, stream: int, code: int = INTERNAL_ERROR) -> None:
        self.write(frame(RST_STREAM, 0, stream, struct.pack("!I", code)))


def frame(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack("!BBI", kind, flags, stream) + payload
