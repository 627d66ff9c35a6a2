package dev.holdfast.runtime.serving.feed;

import dev.holdfast.runtime.admission.Budget;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.serving.feed.ViewReads.Read;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The crowd that reads one view through this node. For the loop only.
 *
 * <p>A read is answered at the very version that a probe found, if that probe began after the read
 * came (G3), and passed no timer for which the read would have waited (A3). One probe is under way
 * at a time. Whenever the view cannot answer, the reads run as turns.
 */
final class Readers {
  /** Reads sit out so short a pause before the next view, and run as turns during a longer one. */
  private static final long PATIENCE_NANOS = 50_000_000;

  /** The pause after the owner had no view to give. */
  private static final long ABSENT_NANOS = Subscription.PROBE_NANOS;

  /** The pause after the application's code has failed, which may cost the object its instance. */
  private static final long FAILED_NANOS = 10 * Subscription.PROBE_NANOS;

  /** One that runs, and one to follow it. */
  private static final int BATCHES_MAX = 2;

  private static final int RUN_READS_MAX = 1024;

  /** A probe's answer, and the reads that it speaks for and that have yet to be run. */
  private record Batch(ReadCopy copy, ReadProbe.Answer answer, ArrayDeque<Read> reads) {}

  private final Topic topic;
  private final ViewReads node;
  private final AppDefinition application;
  private final RuntimePorts ports;
  private final Budget room;

  private final ArrayDeque<Read> waiting = new ArrayDeque<>();
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private int probedFor; // so many of the first that wait had come when the probe began
  private boolean isProbing;
  private boolean awaitsTick;
  private @Nullable Batch newest; // null while there is no copy
  private long weightBytes;
  private long fetchAtNanos;

  Readers(Topic topic, ViewReads node, AppDefinition application, RuntimePorts ports, Budget room) {
    this.topic = topic;
    this.node = node;
    this.application = application;
    this.ports = ports;
    this.room = room;
    fetchAtNanos = ports.clock().nanos();
  }

  void add(Read read) {
    if (isResting(read.cameAtNanos())) {
      read.runAsTurn();
    } else if (read.waitIn(room)) {
      waiting.add(read);
      probeSoon();
    } else {
      read.refuse(Problems.OVERLOADED);
    }
  }

  boolean isIdle() {
    return waiting.isEmpty() && batches.isEmpty() && !isProbing;
  }

  /** Refuses the reads that came before {@code overdueNanos}, and ends a short pause. */
  void tick(long overdueNanos) {
    while (!waiting.isEmpty() && waiting.element().cameAtNanos() - overdueNanos < 0) {
      probedFor = Math.max(0, probedFor - 1);
      waiting.remove().refuse(Problems.UNAVAILABLE);
    }
    awaitsTick = false;
    probeSoon();
  }

  /** Gives the copy's memory back. */
  void forgetCopy() {
    if (newest != null) {
      pause(FAILED_NANOS);
    }
  }

  private boolean isResting(long nowNanos) {
    return newest == null && fetchAtNanos - nowNanos > PATIENCE_NANOS;
  }

  /** The probe leaves after the present burst, so that it speaks for all of that. */
  private void probeSoon() {
    if (!isProbing && !awaitsTick && !waiting.isEmpty() && batches.size() < BATCHES_MAX) {
      isProbing = true;
      ports.loop().execute(this::probe);
    }
  }

  private void probe() {
    long now = ports.clock().nanos();
    boolean mayFetch = now - fetchAtNanos >= 0;
    Batch base = newest;
    if (waiting.isEmpty() || (base == null && !mayFetch)) {
      isProbing = false;
      awaitsTick = !waiting.isEmpty();
      return;
    }
    probedFor = waiting.size();
    var probe =
        new ReadProbe(
            application.build(),
            mayFetch ? Math.max(0, node.viewRoomBytes() + weightBytes) : 0,
            base == null ? null : base.answer.stamp(),
            base == null ? 0 : base.answer.version());
    node.send(probe.toRequest(topic), response -> onResponse(response, probe, now));
  }

  private void onResponse(Response response, ReadProbe probe, long probedAtNanos) {
    if (response.status() == ReadProbe.Answer.STATUS) {
      onAnswer(ReadProbe.Answer.read(response), probe, probedAtNanos);
    } else if (response.status() == 429
        || Arrays.equals(response.body(), Problems.UNAVAILABLE.body())) {
      for (; probedFor > 0; probedFor--) {
        waiting.remove().refuse(response);
      }
    } else {
      pause(response.status() == 404 ? ABSENT_NANOS : FAILED_NANOS);
    }
    probedFor = 0;
    isProbing = false;
    probeSoon();
  }

  private void onAnswer(ReadProbe.Answer answer, ReadProbe probe, long probedAtNanos) {
    switch (answer.content()) {
      case NOTHING -> {
        boolean lacksRoom = probe.roomBytes() == 0 && probedAtNanos - fetchAtNanos >= 0;
        pause(lacksRoom ? ABSENT_NANOS : answer.pauseNanos());
      }
      case VIEW -> {
        if (answer.weightBytes() - weightBytes > node.viewRoomBytes()) {
          pause(FAILED_NANOS); // Other views have come meanwhile.
        } else if (probedAtNanos - fetchAtNanos >= 0) {
          fetchAtNanos = probedAtNanos + answer.pauseNanos();
          weigh(answer.weightBytes());
          enqueue(new ReadCopy(topic, application, ports), answer, probedAtNanos);
        }
      }
      case CHANGES -> {
        if (newest != null) { // Or else the copy that they follow has been given up meanwhile.
          enqueue(newest.copy, answer, probedAtNanos);
        }
      }
    }
  }

  private void enqueue(ReadCopy copy, ReadProbe.Answer answer, long probedAtNanos) {
    var reads = new ArrayDeque<Read>(probedFor);
    while (reads.size() < probedFor
        && probedAtNanos - waiting.element().cameAtNanos() >= answer.behindNanos()) {
      reads.add(waiting.remove());
    }
    awaitsTick = reads.size() < probedFor; // Those who wait for a timer would probe without end.
    newest = new Batch(copy, answer, reads);
    batches.add(newest);
    if (batches.size() == 1) {
      runFirstBatch();
    }
  }

  private void runFirstBatch() {
    Batch batch = batches.element();
    var requests = batch.reads.stream().limit(RUN_READS_MAX).map(Read::request).toList();
    ports
        .workers()
        .execute(() -> {
          ReadCopy.Outcome outcome = batch.copy.run(batch.answer, requests);
          ports.loop().execute(() -> onRun(batch, outcome));
        });
  }

  private void onRun(Batch batch, ReadCopy.Outcome outcome) {
    boolean isCurrent = newest != null && newest.copy.equals(batch.copy);
    if (outcome instanceof ReadCopy.Answered answered) {
      if (isCurrent) {
        weigh(answered.weightBytes());
      }
      deliver(batch, answered.responses());
    } else {
      if (isCurrent) {
        pause(outcome == ReadCopy.Spoiled.BY_A_RELOAD ? 0 : FAILED_NANOS);
      }
      List<Batch> lost = batches.stream().filter(it -> it.copy.equals(batch.copy)).toList();
      batches.removeIf(it -> it.copy.equals(batch.copy));
      lost.forEach(it -> it.reads.forEach(Read::runAsTurn));
    }
    if (!batches.isEmpty()) {
      runFirstBatch();
    }
    probeSoon();
  }

  private void deliver(Batch batch, List<Optional<Response>> responses) {
    int answered = 0;
    for (Optional<Response> response : responses) {
      Read read = batch.reads.remove();
      if (response.isPresent()) {
        answered++;
        read.accept(response.get());
      } else {
        read.runAsTurn();
      }
    }
    ports.metrics().count(Count.VIEW_READS, answered);
    while (!batch.reads.isEmpty()
        && batch.reads.element().cameAtNanos() - node.overdueNanos() < 0) {
      batch.reads.remove().refuse(Problems.OVERLOADED); // Its handlers are too slow for the crowd.
    }
    if (batch.reads.isEmpty()) {
      batches.remove();
    }
  }

  /** Gives up the copy, and takes no view for at least so long. */
  private void pause(long nanos) {
    long now = ports.clock().nanos();
    newest = null;
    weigh(0);
    if (nanos > 0 && now + nanos - fetchAtNanos > 0) {
      fetchAtNanos = now + nanos;
    }
    if (isResting(now)) {
      var passed = new ArrayList<>(waiting);
      waiting.clear();
      probedFor = 0;
      passed.forEach(Read::runAsTurn);
    }
  }

  private void weigh(long bytes) {
    node.addViewBytes(bytes - weightBytes);
    weightBytes = bytes;
  }
}
