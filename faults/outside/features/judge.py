"""Compares all that was seen with each show's final log."""
import bisect
import collections
import itertools
import json
import math

from crowd import RETRYABLE
from history import Attempt, Cut, Deletion, Exchange, Fault, Guest, History, Line, Listing, Order, Watch, trace_of

SAFETY = {
    "F1": "Whatever a buyer, a reader, a watcher, a socket or the bank saw is in the final log, which outlasts a restart of all",
    "F2": "A read has every line that anybody had seen when it began",
    "F3": "An order runs once. One that throws, or gets only 429, leaves no trace",
    "F4": "Every wait for an order gets the one reply, with its header: a turn's if in time, or else the deadline's",
    "F5": "A deadline's reply is never early, and reply() fails only after the deadline",
    "F6": "A call has one key of its own and the same content in each attempt, and follows no redirect",
    "F7": "A call ends once: with an answer that the bank gave, by cancellation, or after its deadline",
    "F8": "A call is said to have had no effect only if each attempt that arrived got a 4xx",
    "F9": "Every attempt has a token from the file, and no credential is in a data folder, a log or a backup",
    "F10": "A timer fires once and never early, unless it was cancelled, and then never",
    "F11": "A timer never passes an answer that came in time to a call that it guards",
    "F12": "No request passes a timer that is a second late, unless a call that it guards is in doubt",
    "F13": "A socket hears the log from its opening on, once and in order, and to the end if it stays",
    "F14": "What a socket says is handled once and in order, after one opening and before one close",
    "F15": "A socket that the object closes hears all until then. One whose handler throws is closed, and its turn undone",
    "F16": "A deletion leaves nothing, runs no handler, and gives a waiting buyer the deadline's reply",
    "F17": "An account gets each ticket once and in order",
    "F18": "Errors are the documented ones, and 429 and 503 have Retry-After",
    "F19": "A handler is told who calls. A stranger gets 401 and runs nothing, and another caller's repeat gets 422",
    "F20": "A feed begins with a fresh view, never skips or goes back, and reaches the newest version",
    "F21": "A question's answer is the one that was given, and is handled once and in order",
    "F22": "A backup or an export has all that was seen before it began, and only saved turns from before its end",
    "F23": "A backup has no effect of a message without the turn that sent it",
    "F24": "A listing has each show that exists throughout, once, and none that was deleted before",
    "F25": "Every attempt of a call carries the trace of its request",
}
TIMELINESS = {
    "L1": "No node ends by itself, full strength returns within a minute, and all work ends",
    "L2": "No attempt begins after its call's deadline, or once its cancellation has been seen",
    "L3": "No repeat comes before its Retry-After, unless the refusal was lost with an owner",
    "L4": "A token is not used three seconds after it was replaced",
    "L5": "A socket ends only as its guest or its object asks, and with that code, unless its node or the majority is hurt",
    "L6": "A socket's close is handled within 20 s in which no fault begins or ends",
    "L7": "A socket's close is handled within 20 s of its node's death, if a majority is there",
    "L8": "A node that gets SIGTERM answers the clients who wait at it",
}
ROUNDING, KERNEL_TICK, ON_ITS_WAY = 0.003, 0.01, 0.25
IN_GOOD_TIME = 3.5  # The box office gives up an attempt after four seconds.
SETTLING = 8  # For so many seconds after a fault has been healed, shards may still change hands.
ENDS = ("answered", "expired", "cancelled")


class Judge:
    def __init__(self, history: History) -> None:
        self.history = history
        self.counts: collections.Counter[str] = collections.Counter()
        self.cover: collections.Counter[str] = collections.Counter()
        self.breaches: dict[str, list[str]] = collections.defaultdict(list)
        self.sightings: dict[str, list[tuple[float, int]]] = collections.defaultdict(list)
        self.first_seen: dict[tuple[str, int], float] = {}
        self.keys: dict[str, str] = {}
        self.lines: dict[str, list[Line]] = collections.defaultdict(list)
        for line in itertools.chain(*history.logs.values()):
            self.lines[line.name].append(line)

    def expect(self, promise: str, holds: object, *evidence: object) -> None:
        self.counts[promise] += 1
        if not holds:
            self.breaches[promise].append(" | ".join(map(str, evidence)))

    def lines_of(self, name: str, *kinds: str) -> list[Line]:
        return [line for line in self.lines[name] if line.kind in kinds]

    def is_calm(self, began: float, ended: float, node: str = "") -> bool:
        near = [it for it in self.history.faults if it.began <= ended and began <= it.healed + SETTLING]
        return not any(not node or node in it.touched or it.kind == "no majority" for it in near if it.kind != "calm")

    def faults(self, began: float, ended: float) -> list[Fault]:
        """Those that may have hurt the links between nodes then."""
        near = [it for it in self.history.faults if it.began <= ended and began <= it.healed]
        return [it for it in near if it.kind not in ("calm", "lossy provider")]

    def hurt(self, began: float, ended: float) -> set[str]:
        return {name for it in self.faults(began, ended) for name in it.touched} & self.history.nodes

    def is_delayed(self, node: str | None, began: float, ended: float) -> bool:
        """Whether bytes between a node and the bank may have been held back. TCP backs off for as long as a cut lasted."""
        cuts = [it for it in self.history.faults if it.cuts_bank and (not node or node in it.touched)]
        return any(it.began <= ended and began <= 2 * it.healed - it.began + 1 for it in cuts)

    def errors(self, began: float, ended: float, node: str | None = None) -> tuple[float, float]:
        return self.history.clocks.errors([node] if node else self.history.nodes, began, ended)

    def has_true_clocks(self, began: float = 0, ended: float = math.inf) -> bool:
        return self.errors(began, ended) == (0, 0)

    def may_be_sent_away(self, guest: Guest) -> bool:
        """Whether its node was hurt or cut off, or it had a long silence that began while two nodes were hurt."""
        hurt, silent_from = (
            self.hurt(guest.ended - SETTLING, guest.ended),
            guest.heard[-1][0] if guest.heard else guest.began,
        )
        was_cut_off = guest.code == 1001 and 2 * len(hurt) >= len(self.history.nodes)
        lacked_majority = guest.code == 1013 and len(self.hurt(silent_from - 1, silent_from + 3)) > 1
        return guest.node in hurt or was_cut_off or (lacked_majority and guest.ended > silent_from + 17)

    def saw(self, show: str, at: float, line: Line) -> None:
        self.expect("F1", self.history.logs[show][line.number - 1 : line.number] == [line], show, at, line)
        self.sightings[show].append((at, line.number))
        self.first_seen[show, line.number] = min(at, self.first_seen.get((show, line.number), math.inf))

    def seen_by(self, show: str, moment: float) -> int:
        return max((number for at, number in self.sightings[show] if at < moment), default=0)

    def run(self) -> None:
        history = self.history
        for order in history.orders.values():
            if order.show in history.logs:
                self.judge_order(order)
        for guest in history.guests:
            if guest.show in history.logs:
                self.judge_guest(guest)
        for deletion in history.deletions:
            self.judge_deletion(deletion)
        for watch in history.watches:
            self.judge_watch(watch)
        for listing in history.listings:
            self.judge_listing(listing)
        for name, exchange in history.strangers.items():
            self.expect("F19", exchange.status in (401, *RETRYABLE) and not self.lines[name], name, exchange)
            self.cover["strangers who got 401"] += exchange.status == 401
        for show, log in history.logs.items():
            self.judge_log(show, log)
            self.judge_reads(show, [read for name, read in history.reads if name == show])
            self.judge_first_views(show)
            for cut in history.cuts:
                self.judge_cut(show, cut)
        for order in history.orders.values():  # Only now is it known when each line was first seen.
            for made, end in zip(self.lines_of(order.name, "ordered"), self.lines_of(order.name, *ENDS)):
                self.judge_times_of_attempts(order, made, end)
        self.cover["backups and exports that met a fault"] = sum(
            not self.is_calm(it.began + SETTLING, it.ended) for it in history.cuts
        )
        self.expect("F9", not history.files_with_token, history.files_with_token)
        self.expect("L1", not history.troubles, history.troubles)

    def judge_status(self, exchange: Exchange, *expected: int) -> None:
        is_retryable = exchange.status in RETRYABLE and "Retry-After" in exchange.headers
        self.expect("F18", is_retryable or exchange.status in (0, *expected), exchange)
        self.cover[f"status {exchange.status}"] += 1

    def judge_order(self, order: Order) -> None:
        made, ends = self.lines_of(order.name, "ordered"), self.lines_of(order.name, *ENDS)
        may_run = not order.terms.fails and any(it.status != 429 for it in order.waits if it.method == "POST")
        self.expect("F3", len(made) <= may_run, order, made)
        for wait in order.waits:
            self.judge_status(wait, *[500] if order.terms.fails else [200, 202], *[404] * (wait.method == "GET"))
            for stop in self.faults(wait.sent, wait.ended):
                if stop.kind == "term" and wait.node in stop.touched and wait.sent + 1 < stop.began:
                    self.expect("L8", wait.status, wait, stop)
        for cancel in order.cancels:
            self.judge_status(cancel, 200)
        for exchange in order.waits + order.cancels:
            if exchange.status == 200:
                self.saw(order.show, exchange.ended, Line(**json.loads(exchange.body)))
        if not made:
            return self.expect(
                "F1", not order.attempts and not any(it.status in (200, 202) for it in order.waits), order
            )
        self.expect("F7", len(ends) == 1, order, ends)
        self.expect("F19", made[0].detail == order.name, order, made)
        for repeat in order.by_other_callers:
            self.expect("F19", repeat.status in (422, *RETRYABLE), repeat, order)
            self.cover["other callers who got 422"] += repeat.status == 422
        if ends:
            self.judge_waits(order, made[0], ends[0])
            self.judge_attempts(order, made[0], ends[0])
            self.judge_end(order, made[0], ends[0])
            self.judge_timer(order, made[0], ends[0])

    def judge_waits(self, order: Order, made: Line, end: Line) -> None:
        deadline, is_late = made.millis + order.terms.replyMillis, bool(self.lines_of(order.name, "too late to reply"))
        least, most = self.errors(
            order.asked, max([it.ended for it in order.waits] + [it.answered + 1 for it in order.attempts])
        )
        had_passed = end.millis + (most - least) * 1000 >= deadline  # It stays passed if the clock is then set back.
        self.expect("F5", had_passed if is_late else end.millis <= deadline, made, end, order)
        for wait in order.waits:
            if wait.status in (200, 202):
                is_right = (
                    wait.status == 202 if is_late else wait.status == 200 and Line(**json.loads(wait.body)) == end
                )
                self.expect(
                    "F4", is_right and wait.headers.get("Order") == order.name, wait, order, self.lines[order.name]
                )
            if wait.status == 202:
                ahead = self.errors(order.asked, wait.ended)[1]
                self.expect("F5", (wait.ended + ahead) * 1000 >= deadline, wait, order, made)
            if wait.status == 404:
                self.expect("F2", all(wait.sent <= it.arrived for it in order.attempts), wait, order)

    def judge_attempts(self, order: Order, made: Line, end: Line) -> None:
        for attempt in order.attempts:
            self.sightings[order.show].append((attempt.arrived, made.number))
            is_own_key = (
                attempt.key == order.attempts[0].key and self.keys.setdefault(attempt.key, order.name) == order.name
            )
            self.expect(
                "F6",
                is_own_key and attempt.content == ("PUT", "/charges", str(made.number), f"show={order.show}"),
                order,
                made,
            )
            self.expect("F9", attempt.token in self.history.tokens_withdrawn, attempt)
            self.expect("F25", attempt.trace.startswith(f"00-{trace_of(order.name)}-"), attempt, order)

    def judge_times_of_attempts(self, order: Order, made: Line, end: Line) -> None:
        deadline = made.at + (order.terms.callMillis or math.inf) / 1000
        cancelled = self.first_seen.get((order.show, end.number), math.inf) if end.kind == "cancelled" else math.inf
        for it in order.attempts:
            if not self.is_delayed(it.node, it.received, it.received):
                ahead = self.errors(it.received - ON_ITS_WAY, it.received, it.node)[0]
                late = it.received - min(deadline - ahead, cancelled)
                self.expect("L2", late < ON_ITS_WAY, late, it, self.faults(it.received - 3, it.received), made, end)
                self.expect("L4", it.received < self.history.tokens_withdrawn.get(it.token, 0) + 3, it)
        for earlier, later in itertools.pairwise(order.attempts):
            if earlier.status == 429 and earlier.answered < min(later.received, earlier.received + IN_GOOD_TIME):
                self.judge_repeat(order.show, earlier, later)

    def judge_repeat(self, show: str, refused: Attempt, repeat: Attempt) -> None:
        """A takeover may be logged half a second late. No successor can know of a refusal that was not saved."""
        span = refused.received, repeat.received
        moves = [it for it in self.history.takeovers[show] if span[0] - 0.5 < it < span[1] + 0.5]
        was_hurt = refused.node in (hurt := self.hurt(refused.received, refused.answered + 1)) or len(hurt) > 1
        if any(was_hurt or it < refused.answered + 1 for it in moves):
            self.cover["refusals that may have been lost with an owner"] += 1
        elif self.has_true_clocks(*span) and not self.is_delayed(None, *span):
            early = refused.answering + refused.retry_after - repeat.received
            self.expect("L3", early < KERNEL_TICK, early, refused, repeat, moves)

    def judge_end(self, order: Order, made: Line, end: Line) -> None:
        effect, _, answer = end.detail.partition(" ")
        self.cover[f"{end.kind}, effect: {effect}"] += 1
        if end.kind == "answered":
            self.expect(
                "F7",
                answer in [f"{it.status} {it.receipt}" for it in order.attempts if it.status in (200, 402)],
                order,
                end,
            )
        if end.kind == "expired":
            self.expect("F7", 0 < order.terms.callMillis <= end.millis - made.millis, order, made, end)
        if effect == "no":
            self.expect("F8", all(400 <= it.status < 500 for it in order.attempts), order, made, end)

    def judge_timer(self, order: Order, made: Line, end: Line) -> None:
        fired, due = self.lines_of(order.name, "fired"), made.millis + order.terms.timerMillis
        if order.terms.endCancelsTimer:
            is_once = len(fired) <= 1 and all(it.number < end.number for it in fired)
        else:
            is_once = len(fired) == 1
        self.expect("F10", is_once and all(it.millis >= due for it in fired), order, self.lines[order.name])
        in_time = [
            it
            for it in order.attempts
            if it.status in (200, 402)
            and it.answered + self.errors(order.asked, it.answered)[1] < due / 1000 - ROUNDING
            and not any(
                cut.cuts_bank and cut.began <= it.answered and it.received <= cut.healed for cut in self.history.faults
            )
        ]
        if in_time and order.terms.guards != "none":
            self.expect("F11", all(end.number < it.number for it in fired), order, self.lines[order.name])
            self.cover["timers that waited for a missed answer"] += end.millis > due

    def judge_guest(self, guest: Guest) -> None:
        for at, line in guest.heard:
            self.saw(guest.show, at, line)
        heard, said = [line for _, line in guest.heard], self.lines_of(guest.name, "said")
        opened, closed = self.lines_of(guest.name, "opened"), self.lines_of(guest.name, "closed")
        self.expect("F13", not heard or heard[0] in opened, guest, heard[:1])
        for earlier, later in itertools.pairwise(heard):
            self.expect("F13", later.number == earlier.number + 1, guest, earlier, later)
        handled = [line.detail for line in said]
        self.expect("F14", handled == guest.said[: len(handled)], guest, handled, guest.said)
        self.expect(
            "F14", sorted(it.detail for it in opened) == sorted(it.detail for it in closed), guest, opened, closed
        )
        self.expect("F14", len(opened) <= 1, guest, opened)
        self.expect("F1", opened or not guest.opened, guest)
        if not (guest.opened and closed):
            return
        self.expect("F14", self.lines[guest.name][-1].kind == "closed", guest, self.lines[guest.name][-2:])
        if guest.ending == "stay" and guest.left:
            last = max(it.number for it in self.history.logs[guest.show] if it.kind != "closed")
            self.expect("F13", heard and heard[-1].number >= last, guest, heard[-1:], last)
            self.expect("F14", handled == guest.said, guest, handled[-1:], guest.said[-1:])
        if guest.ending in ("kick", "throw"):
            is_whole = guest.code != 4000 or (handled[-1:] == ["kick"] and heard[-1:] == said[-1:])
            self.expect("F15", is_whole and not {"throw", "too late"} & set(handled), guest, said[-2:], heard[-2:])
        if not self.may_be_sent_away(guest):
            self.expect("L5", guest.left or guest.code == {"kick": 4000, "throw": 1011}.get(guest.ending), guest)
            self.cover["sockets that outlived a fault elsewhere"] += not self.is_calm(
                guest.began + SETTLING, guest.ended
            )
        if self.has_true_clocks(guest.ended - 20, guest.ended + 60):
            self.judge_time_of_close(guest, closed[-1])

    def judge_time_of_close(self, guest: Guest, closed: Line) -> None:
        since = max([guest.ended] + [it.healed for it in self.history.faults if it.began < closed.at])
        self.expect("L6", closed.at < since + 20, guest, closed)
        for death in self.faults(guest.ended, guest.ended):
            has_majority = all(len(it.touched & self.history.nodes) < 2 for it in self.faults(death.began, closed.at))
            if death.kills and death.touched == {guest.node} and has_majority:
                self.expect("L7", closed.at < death.began + 20, closed.at - death.began, guest, death)

    def judge_deletion(self, deletion: Deletion) -> None:
        order, guest, done = deletion.order, deletion.guest, deletion.request[-1]
        self.expect("F16", done.status == 204 and not deletion.remains and order.waits[-1].status == 202, deletion)
        self.expect("F16", any(it.status == 402 for it in order.attempts), "its call was given up", deletion)
        if self.is_calm(guest.began, guest.ended or done.ended + 60, guest.node):
            self.expect("L5", guest.code == 1001, deletion)

    def judge_watch(self, watch: Watch) -> None:
        version = None
        for at, text in watch.messages:
            message = json.loads(text)
            if "view" in message:
                lines, start = message["view"]["lines"], max(0, message["version"] - 1)
            else:
                lines, start = message["changes"], message["from"]
                self.expect("F20", start == version, watch, version, text)
            is_whole = [it["number"] for it in lines] == list(range(start + 1, message["version"] + 1))
            self.expect("F20", is_whole and message["version"] >= (version or 0), watch, version, text)
            version = message["version"]
            for line in lines:
                self.saw(watch.show, at, Line(**line))
        if watch.left and watch.messages:
            self.expect("F20", version == len(self.history.logs[watch.show]), watch, "ended at", version)

    def judge_first_views(self, show: str) -> None:
        for watch in self.history.watches:
            if watch.show == show and watch.messages:
                first, known = json.loads(watch.messages[0][1]), self.seen_by(show, watch.began)
                self.expect("F20", first["version"] >= known, watch, first, f"line {known} had been seen")

    def judge_listing(self, listing: Listing) -> None:
        lasting = {it for it in self.history.logs if any(at < listing.began for at, _ in self.sightings[it])}
        gone = {it.order.show for it in self.history.deletions if it.request[-1].ended < listing.began}
        ids = set(listing.ids)
        self.expect("F24", len(ids) == len(listing.ids) and lasting <= ids and not gone & ids, listing, gone & ids)

    def judge_cut(self, show: str, cut: Cut) -> None:
        log, known = cut.logs.get(show, []), self.seen_by(show, cut.began)
        ended = cut.ended + self.errors(0, cut.ended)[1]
        is_saved = log == self.history.logs[show][: len(log)] and all(it.at <= ended + 0.001 for it in log[-1:])
        self.expect("F22", is_saved and len(log) >= known, show, cut[:2], log[-1:], f"line {known} had been seen")
        if cut.tickets is not None:
            tickets, answered = cut.tickets.get(show, []), {it.name for it in log if it.kind == "answered"}
            stamped = {it.name for it in log if it.kind == "stamped"}
            self.expect("F22", tickets == self.history.tickets[show][: len(tickets)], show, cut[:2], tickets[-1:])
            self.expect("F23", stamped <= {it.name for it in tickets} <= answered, show, cut[:2])

    def judge_log(self, show: str, log: list[Line]) -> None:
        self.expect("F1", [it.number for it in log] == list(range(1, len(log) + 1)), show, "has a gap")
        self.expect("F1", self.history.logs_after_restart[show] == log, show, "changed in the restart")
        paid = [it.name for it in log if it.kind == "answered" and " 200 " in it.detail]
        for expected, ticket in itertools.zip_longest(paid, [it.name for it in self.history.tickets[show]]):
            self.expect("F17", ticket == expected, show, expected, ticket)
        asked = {it.name for it in log if it.kind == "answered" and it.number % 2}
        given = [(it.name, str(it.number)) for it in self.history.tickets[show] if it.name in asked]
        for pair in itertools.zip_longest(given, [(it.name, it.detail) for it in log if it.kind == "stamped"]):
            self.expect("F21", pair[0] == pair[1], show, pair)
        latest_request = 0.0
        for line in log:
            if line.kind == "ordered":
                latest_request = max(latest_request, self.history.orders[line.name].asked)
            if line.kind == "fired" and self.is_in_no_doubt(order := self.history.orders[line.name]):
                late = latest_request - self.lines_of(line.name, "ordered")[0].at - order.terms.timerMillis / 1000
                if self.has_true_clocks(order.asked, max(latest_request, *(it.ended for it in order.waits))):
                    self.expect("F12", late <= 1, show, line, f"was passed {late:.3f} s after its time", order)

    def is_in_no_doubt(self, order: Order) -> bool:
        """Whether its timer guards nothing, or only a call that nothing disturbed."""
        if order.terms.guards != "own" or order.treatment in ("drop", "cut"):
            return order.terms.guards == "none"
        until = self.lines_of(order.name, "ordered")[0].at + order.terms.timerMillis / 1000 + 2
        has_moved = any(order.asked - 1 < it < until for it in self.history.takeovers[order.show])
        return self.is_calm(order.asked, until) and not has_moved

    def judge_reads(self, show: str, reads: list[Exchange]) -> None:
        for read in reads:
            self.judge_status(read, 200)
        pages = [(read, json.loads(read.body)) for read in reads if read.status == 200]
        for read, page in pages:
            for line in page["lines"]:
                self.saw(show, read.ended, Line(**line))
        seen = sorted(self.sightings[show])
        highest = list(itertools.accumulate((number for _, number in seen), max, initial=0))
        for read, page in pages:
            known = highest[bisect.bisect_left(seen, (read.sent, 0))]
            self.expect("F2", page["length"] >= known, show, read, f"line {known} had been seen")

    def report(self) -> int:
        """Prints the verdicts, and returns the exit status."""
        for promise, text in (SAFETY | TIMELINESS).items():
            breaches = self.breaches[promise]
            verdict = f"BROKEN {len(breaches)} of" if breaches else "held" if self.counts[promise] else "NOT SEEN"
            print(f"{promise:4} {verdict} {self.counts[promise]:,}: {text}")
            for evidence in breaches[:3]:
                print("       ", evidence[:2000])
        print("; ".join(f"{what}: {count:,}" for what, count in sorted(self.cover.items())))
        print(
            f"{self.counts['F18']:,} requests, {len(self.history.guests):,} sockets, {len(self.history.faults)} faults"
        )
        if any(self.breaches[it] for it in SAFETY):
            return 1
        if any(self.breaches[it] for it in TIMELINESS):
            return 3
        return 0 if all(self.counts[it] for it in SAFETY | TIMELINESS) else 2
