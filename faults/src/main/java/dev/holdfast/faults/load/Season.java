package dev.holdfast.faults.load;

import dev.holdfast.faults.load.Show.Kind;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Shows and accounts that deal only with each other, and share one file of the record. */
final class Season {
  private static final int QUIET_SHOWS = 5;
  private static final int ACCOUNTS = 32;
  private static final int RUSH_SEATS = 1_000_000;

  /**
   * So many that a relay fills a gap with changes, where for the other shows it takes a new map.
   */
  private static final int HOT_SEATS_MIN = 300_000;

  private final String name;
  private final List<Show> shows = new CopyOnWriteArrayList<>();
  private final List<String> accounts;

  Season(String name, long hotSeats) {
    this.name = name;
    add("hot", Kind.HOT, Math.clamp(hotSeats, HOT_SEATS_MIN, 4_000_000));
    add("contested", Kind.CONTESTED, 200);
    add("brief", Kind.BRIEF, 10_000);
    IntStream.range(0, QUIET_SHOWS).forEach(i -> add("quiet" + i, Kind.QUIET, 500));
    accounts = IntStream.range(0, ACCOUNTS).mapToObj(i -> name + "-account" + i).toList();
  }

  String name() {
    return name;
  }

  List<Show> shows() {
    return shows;
  }

  List<String> accounts() {
    return accounts;
  }

  Show hot() {
    return shows.getFirst();
  }

  /**
   * Returns a show that is not yet among {@link #shows}, since nobody may ask before it is made.
   */
  Show newRushShow() {
    return new Show(this, name + "-" + shows.size() + "-rush", Kind.RUSH, RUSH_SEATS);
  }

  Show otherShow() {
    return shows.get(ThreadLocalRandom.current().nextInt(1, shows.size()));
  }

  String someAccount() {
    return accounts.get(ThreadLocalRandom.current().nextInt(ACCOUNTS));
  }

  private void add(String suffix, Kind kind, int seats) {
    shows.add(new Show(this, name + "-" + suffix, kind, seats));
  }
}
