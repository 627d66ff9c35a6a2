package dev.holdfast.faults.load.notebooks;

import static dev.holdfast.faults.load.notebooks.Notebook.oneOf;
import static java.util.Objects.requireNonNull;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Provider.Verdict;
import dev.holdfast.faults.load.Load;
import dev.holdfast.faults.load.Pacer;
import dev.holdfast.faults.load.Rush;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.faults.load.notebooks.Notebook.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** All the outside parties of a cluster that runs Notebooks: users, watchers and the printer. */
public final class NotebookLoad implements Load {
  private static final int OPERATIONS_IN_FLIGHT_MAX = 1000;

  /** Long enough that many calls are made by one owner, or one jar, and answered to another. */
  private static final int PRINTING_MILLIS_MAX = 1500;

  /** A client retries within this time, so a longer one would stretch the limit on recovery. */
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(5);

  private final Clients clients;
  private final Users users;
  private final Map<String, Notebook> notebooks = new LinkedHashMap<>();
  private final List<Notebook> busy = new ArrayList<>();
  private final List<Notebook> quiet = new ArrayList<>();
  private final List<Watcher> lastingWatchers = new ArrayList<>();
  private final Set<String> printed = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private final Pacer pacer;
  private volatile Notebook aim;

  /** Makes the first notebooks, and starts {@code rate} operations a second. */
  public NotebookLoad(int rate, Cluster cluster, Provider printer, Recorder recorder) {
    clients = new Clients(cluster, recorder);
    users = new Users(clients);
    printer.setPolicy(NotebookLoad::print);
    printer.setListener(this::record);
    open(Kind.LASTING, 3, busy);
    open(Kind.CHANGING, 8, busy);
    open(Kind.IDLE, 30, quiet);
    open(Kind.UNMADE, 3, quiet);
    // A relay serves a new watcher from the copy that it keeps for these.
    for (Notebook notebook : busy) {
      for (Driver driver : List.of(clients.java(), clients.typeScript(), clients.typeScript())) {
        lastingWatchers.add(new Watcher(clients, driver, notebook));
      }
    }
    aim = busy.getFirst();
    pacer = new Pacer(rate, OPERATIONS_IN_FLIGHT_MAX, this::operate);
  }

  @Override
  public long answered() {
    return clients.answered();
  }

  @Override
  public Target aim(RandomGenerator random) {
    aim = busy.get(random.nextInt(busy.size()));
    return aimAtHottest();
  }

  /** Returns the present aim, which gets more of the load than any other notebook. */
  @Override
  public Target aimAtHottest() {
    return new Target("notebook", aim.name());
  }

  @Override
  public Optional<Rush> openRush() {
    return Optional.empty();
  }

  @Override
  public boolean isServed(Target target, List<String> nodes) {
    Notebook notebook = requireNonNull(notebooks.get(target.name()));
    return atOnce(nodes, node -> answers(notebook, node, Request.IMPATIENT)).contains(true);
  }

  @Override
  public Optional<String> missingService() {
    for (Notebook notebook : busy) {
      for (String node : clients.nodes()) {
        if (!answers(notebook, node, PROBE_PATIENCE)) {
          return Optional.of(notebook.name() + " does not answer through " + node);
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public void finish() {
    pacer.stop();
    Time.await(Workload.RECOVERY_LIMIT, pacer::isIdle);
    RuntimeException first = failure.get();
    if (first != null) {
      throw new IllegalStateException("the load failed, so the record proves nothing", first);
    }
    // Sealing gives every notebook some state, so the last listings come first.
    Stream.of(clients.java(), clients.typeScript())
        .forEach(driver -> clients.send(driver, Request.read(Operation.LIST, "")));
    atOnce(
        List.copyOf(notebooks.values()),
        notebook -> {
          new Audit(clients, notebook, printed).run(lastingWatchers);
          return notebook;
        });
  }

  @Override
  public void close() {
    pacer.stop();
    clients.close();
  }

  private void open(Kind kind, int count, List<Notebook> group) {
    for (int i = 1; i <= count; i++) {
      var notebook = new Notebook(kind.name().toLowerCase(Locale.ROOT) + i, kind);
      notebooks.put(notebook.name(), notebook);
      group.add(notebook);
      if (kind != Kind.UNMADE) {
        clients.send(clients.java(), notebook.plainWrite());
      }
    }
  }

  private void operate() {
    var random = ThreadLocalRandom.current();
    int dice = random.nextInt(100);
    Notebook notebook = dice < 20 ? aim : oneOf(dice < 75 ? busy : quiet);
    try {
      if (random.nextInt(100) < 8) {
        try (var _ = new Watcher(clients, clients.any(), notebook)) {
          Time.sleep(Duration.ofMillis(random.nextInt(100, 1500)));
        }
      } else {
        users.visit(notebook);
      }
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  private boolean answers(Notebook notebook, String node, Duration patience) {
    Request write = notebook.plainWrite().withPatience(patience);
    return clients.send(clients.via(node), write).outcome().isDefinite();
  }

  private void record(Payment call) {
    clients.record(call);
    if (call.status() == 200) {
      printed.add(tokenOf(call.request()));
    }
  }

  private static Verdict print(String path, String job) {
    return new Verdict(
        200,
        Json.write(Map.of("token", tokenOf(job))),
        ThreadLocalRandom.current().nextInt(PRINTING_MILLIS_MAX));
  }

  /** A job that cannot be read is still recorded and answered. The judge objects to it. */
  private static String tokenOf(String job) {
    try {
      return Json.parse(job).path("note").path("token").asString("");
    } catch (JacksonException garbled) {
      return "";
    }
  }

  private static <T, R> List<R> atOnce(List<T> items, Function<T, R> task) {
    List<CompletableFuture<R>> running =
        items.stream()
            .map(it ->
                CompletableFuture.supplyAsync(() -> task.apply(it), Thread::startVirtualThread))
            .toList();
    return running.stream().map(CompletableFuture::join).toList();
  }
}
