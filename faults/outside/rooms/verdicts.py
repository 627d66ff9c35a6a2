"""Judges what the guests recorded against the rooms' diaries. Each finding begins with its kind and a colon."""
from collections import Counter, defaultdict
from collections.abc import Iterator

from guests import Change, Guests, Line

Diaries = dict[str, list[Line]]
BEGINNINGS = "added", "called", "sent", "waits"
ENDS = {"answered": "called", "replied": "waits", "late": "waits", "closed": "opened"}


def of_diaries(diaries: Diaries, has_settled: bool) -> Iterator[str]:
    """All that has begun ends once, and sockets' messages and letters come once and in order."""
    sent: dict[tuple[str, str], list[str]] = defaultdict(list)
    got: dict[tuple[str, str], list[str]] = defaultdict(list)
    for room, lines in diaries.items():
        begun: set[tuple[str, str]] = set()
        unended: set[tuple[str, str]] = set()
        said: Counter[str] = Counter()
        if [it.n for it in lines] != list(range(1, len(lines) + 1)):
            yield f"gap: the diary of {room} is not numbered in order"
        for line in lines:
            kind, name, *rest = line.what.split()
            if kind in BEGINNINGS or kind == "opened":
                if (kind, name) in begun:
                    yield f"ran twice: {room} {line}"
                begun.add((kind, name))
                unended |= {(kind, name)} if kind in ENDS.values() else set()
            if kind in ENDS:
                if (ENDS[kind], name) not in unended:
                    yield f"ended twice or unbegun: {room} {line}"
                unended.discard((ENDS[kind], name))
            elif kind == "said":
                said[name] += 1
                if ("opened", name) not in unended or said[name] != int(rest[0]):
                    yield f"message out of order: {room} {line}"
            elif kind == "sent":
                sent[room, rest[0]].append(rest[2])
            elif kind == "got":
                got[name, room].append(rest[0])
        yield from (f"never ended {kind}: {room} {name}" for kind, name in sorted(unended) if has_settled)
    for pair in sent.keys() | got.keys():
        if has_settled and sent[pair] != got[pair]:
            yield f"letters: {pair} sent {len(sent[pair])} and got {len(got[pair])}, or not in order"


def places(diaries: Diaries) -> dict[tuple[str, str, str], Line]:
    return {(room, line.what.split()[0], line.what.split()[1]): line for room, lines in diaries.items() for line in lines}


def beginning(change: Change, index: dict[tuple[str, str, str], Line]) -> Line | None:
    return next((index[it] for kind in BEGINNINGS if (it := (change.room, kind, change.op)) in index), None)


def of_guests(guests: Guests, diaries: Diaries) -> Iterator[str]:
    """All that anybody saw is in a diary, and nobody saw less than had been seen before."""

    def is_saved(room: str, line: Line) -> bool:
        return line.n == 0 or diaries[room][line.n - 1 : line.n] == [line]

    index = places(diaries)
    yield from (f"odd answer: {it}" for it in guests.oddities)
    for change in guests.changes:
        began, answers = beginning(change, index), {line for _, line in change.answers}
        if began and not change.may_have_run:
            yield f"ran though refused: {change}"
        if began and began.n <= change.floor:
            yield f"stale write: {change}"
        if len(answers) > 1:
            yield f"two answers: {change.room} {answers}"
        for line in answers:
            if not began or not is_saved(change.room, line) or line.what.split()[1] != change.op:
                yield f"lost: {change.room} {line}"
            if line.n == 0 and (change.room, "replied", change.op) in index:
                yield f"late and replied: {change.room} {line}"
    for room, floor, line in guests.reads:
        if line.n < floor or not is_saved(room, line):
            yield f"wrong read: {room} gave {line} after {floor}"
    for visit in guests.visits:
        first = visit.lines[0] if visit.lines else None
        if first and (first.n <= visit.floor or not first.what.endswith(" " + visit.op)):
            yield f"wrong first message: {visit.room} {visit.op} {first}"
        if first and visit.lines != diaries[visit.room][first.n - 1 : first.n - 1 + len(visit.lines)]:
            yield f"wrong messages: {visit.room} {visit.op} got {[it.n for it in visit.lines][:300]}"
