package dev.holdfast.faults.load.notebooks;

import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** What users do: read, list, change, click twice, and send old requests again. */
final class Users {
  /** A repeat needs the same bytes as the first request, and so the same kind of client. */
  private record Sent(Driver driver, Request request) {}

  private final Clients clients;

  /** A sample of the requests so far, in which some are seconds old and a few are minutes old. */
  private final AtomicReferenceArray<Sent> past = new AtomicReferenceArray<>(1024);

  Users(Clients clients) {
    this.clients = clients;
  }

  void visit(Notebook notebook) {
    var random = ThreadLocalRandom.current();
    Driver driver = clients.any();
    int dice = random.nextInt(100);
    if (dice < 1) {
      clients.send(driver, Request.read(Operation.LIST, ""));
    } else if (dice < 35) {
      clients.send(driver, withShortTimeout(Request.read(Operation.READ, notebook.name())));
    } else if (dice < 43) {
      sendAgain();
    } else if (dice < 47) {
      clickTwice(driver, underOwnKey(notebook));
    } else if (dice < 48) {
      // Two keys that differ only outside ASCII must be refused, or else kept apart.
      String stem = notebook.newToken();
      clients.send(driver, notebook.someChange().withKey(stem + "\u00e9"));
      clients.send(driver, notebook.someChange().withKey(stem + "\u00e8"));
    } else {
      change(driver, random.nextBoolean() ? underOwnKey(notebook) : notebook.someChange());
    }
  }

  private void change(Driver driver, Request request) {
    var random = ThreadLocalRandom.current();
    Driver.Result result = clients.send(driver, withShortTimeout(request));
    if (result.outcome() == Outcome.UNKNOWN && random.nextInt(4) > 0) {
      clients.send(driver, withShortTimeout(request.withKey(result.body().asString())));
    }
    if (!request.key().isEmpty()) {
      past.set(random.nextInt(past.length()), new Sent(driver, request));
    }
  }

  private void clickTwice(Driver driver, Request request) {
    var first =
        CompletableFuture.runAsync(() -> change(driver, request), Thread::startVirtualThread);
    change(driver, request);
    first.join();
  }

  /** By now the notebook may have room for what it refused, or may have been deleted. */
  private void sendAgain() {
    Sent old = past.get(ThreadLocalRandom.current().nextInt(past.length()));
    if (old != null) {
      clients.send(old.driver(), withShortTimeout(old.request()));
    }
  }

  private static Request underOwnKey(Notebook notebook) {
    return notebook.someChange().withKey(notebook.newToken());
  }

  private static Request withShortTimeout(Request request) {
    return ThreadLocalRandom.current().nextBoolean()
        ? request.withPatience(Request.IMPATIENT)
        : request;
  }
}
