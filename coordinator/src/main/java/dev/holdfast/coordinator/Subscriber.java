package dev.holdfast.coordinator;

import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the {@link Publisher} writes, and each change only once. Its place outlasts sessions
 * and publishers, so trouble at the coordinator does not send a whole fleet for the whole map.
 */
final class Subscriber {
  private static final long NOTHING = -1;

  private final ZooKeeperLayout layout;
  private long serial = NOTHING;

  Subscriber(ZooKeeperLayout layout) {
    this.layout = layout;
  }

  /** The number of the last issue that has been read. */
  long serial() {
    return serial;
  }

  /** Gives {@code reader} all that it has not had yet, oldest first. It is safe to repeat. */
  void catchUp(Znodes znodes, @Nullable PathWatch watch, Consumer<Bulletin> reader)
      throws KeeperException, InterruptedException {
    Bulletin news = znodes.read(layout.news(), Bulletin::read, watch);
    // The news is older than what has been read only if the coordinator has gone back in time.
    boolean placeKept = serial != NOTHING && serial <= news.serial();
    while (!placeKept || !readIssuesBefore(news.serial(), znodes, reader)) {
      long asOf = readPages(znodes, reader);
      serial = Math.min(asOf, news.serial());
      placeKept = true;
    }
    if (serial < news.serial()) {
      reader.accept(news);
      serial = news.serial();
    }
  }

  /** Returns false if one of them is no longer kept. */
  private boolean readIssuesBefore(long latest, Znodes znodes, Consumer<Bulletin> reader)
      throws KeeperException, InterruptedException {
    while (serial + 1 < latest) {
      Bulletin issue = znodes.read(layout.issue(serial + 1), Bulletin::read);
      if (issue.serial() != serial + 1) {
        return false;
      }
      reader.accept(issue);
      serial++;
    }
    return true;
  }

  /** Pages are written one by one, so together they are only as new as the oldest. */
  private long readPages(Znodes znodes, Consumer<Bulletin> reader)
      throws KeeperException, InterruptedException {
    long oldest = Long.MAX_VALUE;
    for (int number = 0; number < layout.pageCount(); number++) {
      Bulletin page = znodes.read(layout.page(number), Bulletin::read);
      reader.accept(page);
      oldest = Math.min(oldest, page.serial());
    }
    return oldest;
  }
}
