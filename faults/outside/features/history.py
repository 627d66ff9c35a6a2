"""What was sent and seen in one run. Times are seconds since 1970, by the true clock. Only a line has its owner's.

A sending is dated before it happens and a sighting after, so a recorder that is short of CPU can
only make something seem late.
"""
from dataclasses import dataclass, field
from typing import NamedTuple

from clocks import Clocks


class Line(NamedTuple):
    """An entry of an object's log, as in BoxOffice.java."""

    number: int
    millis: int
    kind: str
    name: str
    detail: str

    @property
    def at(self) -> float:
        return self.millis / 1000


class Terms(NamedTuple):
    """The body of an order, as in BoxOffice.java."""

    replyMillis: int
    callMillis: int
    timerMillis: int
    guards: str
    timerCancelsCall: bool
    endCancelsTimer: bool
    fails: bool


@dataclass
class Exchange:
    """One HTTP request. Its status is 0 if no answer came."""

    node: str
    method: str
    sent: float
    ended: float = 0
    status: int = 0
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict, repr=False)


@dataclass
class Attempt:
    """One request to the bank. Its status is 0 unless a whole response was written, between `answering` and `answered`."""

    arrived: float
    key: str
    token: str
    content: tuple[str, str, str, str]
    receipt: str
    status: int = 0
    retry_after: int = 0
    answering: float = 0
    answered: float = 0
    trace: str = ""
    received: float = 0  # By the kernel. `arrived` is when the bank got round to it.
    node: str | None = None


@dataclass
class Order:
    show: str
    name: str
    terms: Terms
    treatment: str
    keyed: bool
    waits: list[Exchange] = field(default_factory=list)
    cancels: list[Exchange] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    by_other_callers: list[Exchange] = field(default_factory=list)

    @property
    def asked(self) -> float:
        return min(it.sent for it in self.waits)


def trace_of(name: str) -> str:
    """Returns the id of an order's trace."""
    return name.encode().hex().zfill(32)


@dataclass
class Guest:
    """One socket. `ending` is how the guest meant it to end, and `left` says that it was still open when the guest closed it."""

    show: str
    name: str
    node: str
    ending: str
    began: float
    opened: bool = False
    said: list[str] = field(default_factory=list, repr=False)
    heard: list[tuple[float, Line]] = field(default_factory=list, repr=False)
    left: bool = False
    code: int = 0
    ended: float = 0


@dataclass
class Deletion:
    """A show that was deleted while it had a socket, a waiting buyer, a timer and a call, and its log at the end of the run."""

    order: Order
    guest: Guest
    request: list[Exchange]
    remains: list[Line] = field(default_factory=list)


@dataclass
class Watch:
    """One connection to a show's feed. `left` says that it was still open at the end of the run."""

    show: str
    node: str
    began: float
    messages: list[tuple[float, str]] = field(default_factory=list, repr=False)
    left: bool = False


class Cut(NamedTuple):
    """The logs that a backup or an export took between two times. An export has only the shows."""

    began: float
    ended: float
    logs: dict[str, list[Line]]
    tickets: dict[str, list[Line]] | None


class Listing(NamedTuple):
    began: float
    ended: float
    ids: list[str]


class Fault(NamedTuple):
    kind: str
    began: float
    healed: float
    touched: set[str]
    cuts_bank: bool
    kills: bool


@dataclass
class History:
    nodes: set[str] = field(default_factory=set)
    clocks: Clocks = field(default_factory=Clocks)
    orders: dict[str, Order] = field(default_factory=dict)
    guests: list[Guest] = field(default_factory=list)
    reads: list[tuple[str, Exchange]] = field(default_factory=list)
    deletions: list[Deletion] = field(default_factory=list)
    strangers: dict[str, Exchange] = field(default_factory=dict)
    watches: list[Watch] = field(default_factory=list)
    cuts: list[Cut] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    tokens_withdrawn: dict[str, float] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    takeovers: dict[str, list[float]] = field(default_factory=dict)
    troubles: list[str] = field(default_factory=list)
    logs: dict[str, list[Line]] = field(default_factory=dict)
    logs_after_restart: dict[str, list[Line]] = field(default_factory=dict)
    tickets: dict[str, list[Line]] = field(default_factory=dict)
    files_with_token: list[str] = field(default_factory=list)
