package dev.holdfast.faults.load;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.http.Call;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** A show as its buyers know it. What they remember steers the load, and is never evidence. */
final class Show {
  /** Each kind of show brings out a different failure. */
  enum Kind {
    /** Always has writes in flight, for a fault to cut off. */
    HOT,
    /** Has few seats, so that a lost or doubled hold soon meets another buyer. */
    CONTESTED,
    /** Has holds so short that their timers race the provider's answer. */
    BRIEF,
    /** Is mostly read, so that no pending write hides a stale read behind the gate. */
    QUIET,
    /** Is made for a {@link Rush}. */
    RUSH
  }

  /** A request that was answered 201. */
  record Grant(Call call, String hold, long time) {}

  static final int BRIEF_HOLD_MILLIS = 300;

  private static final long QUIET_WRITE_GAP = Time.SECOND * 2 / 5;

  private final Season season;
  private final String name;
  private final Kind kind;
  private final int seats;
  private final AtomicReferenceArray<Grant> grants = new AtomicReferenceArray<>(64);
  private final AtomicLong lastWrite = new AtomicLong();
  private final BitSet settledCalls = new BitSet();

  Show(Season season, String name, Kind kind, int seats) {
    this.season = season;
    this.name = name;
    this.kind = kind;
    this.seats = seats;
  }

  String name() {
    return name;
  }

  Season season() {
    return season;
  }

  Kind kind() {
    return kind;
  }

  String path() {
    return "/shows/" + name;
  }

  Call creation() {
    int holdMillis =
        switch (kind) {
          case BRIEF -> BRIEF_HOLD_MILLIS;
          case RUSH -> (int) Rush.HOLD_TIME.toMillis();
          default -> 120_000;
        };
    return Call.createShow(name, seats, holdMillis);
  }

  int[] someSeats(int count) {
    return ThreadLocalRandom.current().ints(0, seats).distinct().limit(count).toArray();
  }

  boolean wantsWrite() {
    if (kind != Kind.QUIET) {
      return ThreadLocalRandom.current().nextInt(100) < (kind == Kind.HOT ? 85 : 60);
    }
    long last = lastWrite.get();
    long now = Time.now();
    return now - last > QUIET_WRITE_GAP && lastWrite.compareAndSet(last, now);
  }

  void remember(Grant grant) {
    grants.set(ThreadLocalRandom.current().nextInt(grants.length()), grant);
  }

  Optional<Grant> someGrant() {
    return Optional.ofNullable(grants.get(ThreadLocalRandom.current().nextInt(grants.length())));
  }

  /** Notes that the provider has said 200 to the call that this version caused. */
  synchronized void settleCall(int version) {
    settledCalls.set(version);
  }

  synchronized boolean hasSettled(BitSet versions) {
    return versions.stream().allMatch(settledCalls::get);
  }
}
