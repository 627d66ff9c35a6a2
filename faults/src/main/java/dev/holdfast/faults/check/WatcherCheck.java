package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.WATCHERS;

import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.history.Event.Silence;
import dev.holdfast.faults.http.MapMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** After each message, a watcher's map must be the ledger's at that message's version. */
final class WatcherCheck {
  /** A node that is cut off sends its watchers away within this long. */
  private static final long CUT_OFF_MICROS = 5_000_000;

  /**
   * A node needs two seconds without word from a peer. An idle peer is pinged only after half a
   * second, and the node looks every quarter of a second, so a fault need supply only the rest.
   */
  private static final long SILENCE_MICROS_MIN = 1_250_000;

  private final Case show;
  private final List<Silence> silences;
  private final Map<Long, Integer> versions = new HashMap<>();

  WatcherCheck(Case show, List<Silence> silences) {
    this.show = show;
    this.silences = silences;
  }

  void run() {
    for (Push push : show.dossier.pushes()) {
      show.findings.reading(push, () -> check(push, MapMessage.decode(push.message())));
    }
    show.dossier.hangups().forEach(this::check);
  }

  private void check(Push push, MapMessage message) {
    Integer had = versions.put(push.watcher(), message.version());
    if (had == null) {
      show.requireFresh(message.version(), push.start(), push);
      if (!message.isWhole()) {
        show.report(WATCHERS, "the first message is not a whole map", push);
      }
    } else if (message.version() < had || message.from() > had) {
      show.report(WATCHERS, "this went to a watcher that had version " + had, push);
    }
    if (show.survives(message.version(), Promise.NO_LOST_EFFECT, push)) {
      (message.isWhole() ? wrongSeatInMap(message) : wrongSeatInChanges(message))
          .ifPresent(seat -> {
            String truth = Ledger.SEAT_STATES.get(show.ledger.seatState(seat, message.version()));
            show.report(
                Promise.NO_LOST_EFFECT,
                "this leaves out or misstates seat " + seat + ", which was " + truth,
                push);
          });
    }
  }

  /** A whole map has up to four million seats, so they are not looked up one by one. */
  private Optional<Integer> wrongSeatInMap(MapMessage map) {
    byte[] owed = show.ledger.seatStates(show.seats, map.version());
    for (var listed : map.states().entrySet()) {
      int seat = listed.getKey();
      if (seat >= show.seats || listed.getValue() != owed[seat]) {
        return Optional.of(seat);
      }
      owed[seat] = Ledger.FREE;
    }
    return IntStream.range(0, owed.length)
        .filter(seat -> owed[seat] != Ledger.FREE)
        .boxed()
        .findFirst();
  }

  /** Changes that list every touched seat rightly turn a right map into a right map. */
  private Optional<Integer> wrongSeatInChanges(MapMessage changes) {
    return Stream.concat(changes.states().keySet().stream(), touched(changes))
        .filter(seat ->
            seat >= show.seats
                || changes.states().getOrDefault(seat, -1)
                    != show.ledger.seatState(seat, changes.version()))
        .findFirst();
  }

  private Stream<Integer> touched(MapMessage message) {
    return IntStream.rangeClosed(message.from() + 1, message.version())
        .mapToObj(at -> show.ledger.changedAt(at).map(Hold::seats).orElse(List.of()))
        .flatMap(List::stream);
  }

  private void check(Hangup hangup) {
    int version = versions.getOrDefault(hangup.watcher(), -1);
    if (hangup.patient() && version < show.ledger.version()) {
      show.report(
          WATCHERS,
          "a watcher stayed at version " + version + " of " + show.ledger.version(),
          hangup);
    }
    if (hangup.dropped()
        && show.faults.stream()
            .noneMatch(it -> it.struck(hangup.node()) && it.overlaps(hangup.start(), hangup.end()))
        && !wasCutOff(hangup)) {
      show.report(WATCHERS, "a node that no fault had struck dropped a watcher", hangup);
    }
  }

  /** The number of silent nodes rises only when a silence has lasted, so those instants suffice. */
  private boolean wasCutOff(Hangup hangup) {
    long earliest = Math.max(hangup.start(), hangup.end() - CUT_OFF_MICROS);
    return LongStream.concat(
            LongStream.of(earliest),
            silences.stream().mapToLong(it -> it.start() + SILENCE_MICROS_MIN))
        .filter(instant -> earliest <= instant && instant <= hangup.end())
        .anyMatch(instant -> hearsMinority(hangup.node(), instant));
  }

  /** In a cluster as small as the check's, every node is a peer of every other. */
  private boolean hearsMinority(String node, long instant) {
    List<Silence> unheard =
        silences.stream()
            .filter(it -> it.kept(node, instant) && hasLasted(it.node(), node, instant))
            .toList();
    long silent = unheard.stream().map(Silence::node).distinct().count();
    return unheard.stream().anyMatch(it -> 2 * silent > it.nodes());
  }

  /** Silences may overlap, and a gap between them can open only where one ends. */
  private boolean hasLasted(String peer, String node, long until) {
    long from = until - SILENCE_MICROS_MIN;
    List<Silence> ofPeer = silences.stream().filter(it -> it.node().equals(peer)).toList();
    return LongStream.concat(LongStream.of(from), ofPeer.stream().mapToLong(it -> it.end() + 1))
        .filter(instant -> from <= instant && instant <= until)
        .allMatch(instant -> ofPeer.stream().anyMatch(it -> it.kept(node, instant)));
  }
}
