package dev.holdfast.server.admin;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.StoppedObject;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The answer to {@code GET /parked}: all that an application's mistakes hold up in the cluster.
 * Each node lists only so many of either kind.
 *
 * @param stopped the objects that are quarantined, suspended, stuck, backlogged or waiting
 * @param unlistedStopped how many more of those there are
 * @param parked the messages, timers and answers that wait for an operator
 * @param unlisted how many more of those there are
 * @param outOfMemory nodes that were restarted in the last ten minutes because their heaps ran out
 * @param silent nodes that did not answer, and may have more
 */
public record Parked(
    List<Stopped> stopped,
    long unlistedStopped,
    List<Event> parked,
    long unlisted,
    List<String> outOfMemory,
    List<String> silent) {
  private static final int LISTED_PER_NODE_MAX = 100;

  /** See {@link StoppedObject}. */
  public record Stopped(String object, String state, String event, long seconds) {
    static Stopped of(StoppedObject it) {
      return new Stopped(
          it.object().toString(),
          ClusterHealth.word(it.cause()),
          it.event(),
          TimeUnit.NANOSECONDS.toSeconds(it.nanos()));
    }

    static Stopped read(Decoder in) {
      return new Stopped(in.text(), in.text(), in.text(), in.number());
    }

    void write(Encoder out) {
      out.text(object).text(state).text(event).number(seconds);
    }
  }

  /** See {@link ParkedEvent}. */
  public record Event(String object, String event, long waiting, String failure) {
    static Event of(ParkedEvent it) {
      return new Event(it.object().toString(), it.event(), it.waiting(), it.failure());
    }

    static Event read(Decoder in) {
      return new Event(in.text(), in.text(), in.number(), in.text());
    }

    void write(Encoder out) {
      out.text(object).text(event).number(waiting).text(failure);
    }
  }

  static Parked ofOneNode(
      List<StoppedObject> stopped, List<ParkedEvent> parked, List<String> outOfMemory) {
    return new Parked(
        stopped.stream()
            .sorted(Comparator.comparing(StoppedObject::cause))
            .limit(LISTED_PER_NODE_MAX)
            .map(Stopped::of)
            .toList(),
        Math.max(0, stopped.size() - LISTED_PER_NODE_MAX),
        parked.stream().limit(LISTED_PER_NODE_MAX).map(Event::of).toList(),
        parked.stream().skip(LISTED_PER_NODE_MAX).mapToLong(ParkedEvent::waiting).sum(),
        outOfMemory,
        List.of());
  }

  static Parked ofAll(Canvass.Heard<Parked> heard) {
    Collection<Parked> nodes = heard.answers().values();
    return new Parked(
        nodes.stream().flatMap(it -> it.stopped.stream()).distinct().toList(),
        nodes.stream().mapToLong(Parked::unlistedStopped).sum(),
        nodes.stream().flatMap(it -> it.parked.stream()).distinct().toList(),
        nodes.stream().mapToLong(Parked::unlisted).sum(),
        nodes.stream().flatMap(it -> it.outOfMemory.stream()).sorted().toList(),
        heard.silent());
  }

  static Parked read(Decoder in) {
    return new Parked(
        in.list(Stopped::read),
        in.number(),
        in.list(Event::read),
        in.number(),
        in.list(Decoder::text),
        List.of());
  }

  void write(Encoder out) {
    out.list(stopped, Stopped::write).number(unlistedStopped);
    out.list(parked, Event::write).number(unlisted);
    out.list(outOfMemory, (name, to) -> to.text(name));
  }
}
