package dev.holdfast.faults.load.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Update;
import dev.holdfast.faults.load.Workload;
import java.util.concurrent.atomic.AtomicLong;

/** One watch of a notebook through a real client, which records each message. */
final class Watcher implements AutoCloseable {
  private static final AtomicLong NUMBERS = new AtomicLong();

  private final long number = NUMBERS.incrementAndGet();
  private final long start = Time.now();
  private final Clients clients;
  private final String client;
  private final Notebook notebook;
  private final Runnable stop;
  private volatile String last = "";

  Watcher(Clients clients, Driver driver, Notebook notebook) {
    this.clients = clients;
    this.notebook = notebook;
    client = driver.name();
    stop = driver.watch("/notebooks/" + notebook.name() + "/watch", this::heard);
  }

  Notebook notebook() {
    return notebook;
  }

  /** Waits to be shown the change with this token, and records that it has waited. */
  void await(String token) {
    long began = Time.now();
    Time.await(Workload.RECOVERY_LIMIT, () -> last.contains(Json.write(token)));
    clients.record(new Hangup(began, Time.now(), client, notebook.name(), number, false, true));
  }

  @Override
  public void close() {
    stop.run();
  }

  private void heard(String message) {
    String ascii = Json.write(Json.parse(message));
    clients.record(new Update(start, Time.now(), client, notebook.name(), number, ascii));
    last = ascii;
  }
}
