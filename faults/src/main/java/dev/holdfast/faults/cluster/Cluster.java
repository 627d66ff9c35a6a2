package dev.holdfast.faults.cluster;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Trust;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A cluster of real processes on this machine, started by {@code ./holdfast cluster}. */
public final class Cluster implements AutoCloseable {
  /** Only a guard against waiting for ever: it allows for a build, on a small and busy machine. */
  public static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final Path checkout;
  private final Path folder;
  private final Process launcher;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final JsonNode model;
  private final String connectString;
  private final Optional<Path> credentials;
  private final Trust operator;
  private final List<Member> coordinators;
  private final Thread reaper = new Thread(this::killForGood);
  private @Nullable Shim shim;

  private Cluster(Path checkout, Path folder, Process launcher, JsonNode description) {
    this.checkout = checkout;
    this.folder = folder;
    this.launcher = launcher;
    credentials = description.optional("tls").map(it -> Path.of(it.stringValue()));
    operator = credentials.map(Trust::ofOperatorIn).orElse(Trust.NONE);
    description.required("nodes").forEach(it -> nodes.add(new Node(it, folder, operator)));
    model = description.required("nodes").required(0);
    connectString = Json.text(description, "coordinator");
    coordinators =
        description
            .required("coordinators")
            .valueStream()
            .map(it -> new Member(it, folder))
            .toList();
    Runtime.getRuntime().addShutdownHook(reaper);
  }

  /** Returns the checkout that this program was built in. */
  public static Path checkout() {
    return Path.of(System.getProperty("holdfast.root", ".")).toAbsolutePath();
  }

  /** Starts a checkout's cluster in a folder, or brings back the one that is there. */
  public static Cluster start(Path checkout, Path folder, int basePort, List<String> options) {
    var command = new ArrayList<>(List.of(checkout.resolve("holdfast").toString(), "cluster"));
    command.addAll(List.of("--dir", folder.toString(), "--base-port", Integer.toString(basePort)));
    command.addAll(options);
    Path description = folder.resolve("cluster.json");
    Path log = logOf(folder);
    try {
      Files.createDirectories(folder);
      String stale = readIfThere(description);
      Process launcher =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log.toFile()))
              .start();
      Time.await(START_LIMIT, () -> !launcher.isAlive() || isNew(readIfThere(description), stale));
      String text = readIfThere(description);
      if (!isNew(text, stale)) {
        launcher.descendants().forEach(ProcessHandle::destroyForcibly);
        launcher.destroyForcibly();
        throw new IllegalStateException("the cluster did not start:\n" + Files.readString(log));
      }
      return new Cluster(checkout, folder, launcher, Json.parse(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restarts every process with the shim in it. */
  public Shim installShim() {
    killAll();
    shim = new Shim(folder.resolve("shim"), members());
    members().forEach(Member::start);
    awaitFullStrength();
    return shim;
  }

  /** Starts a node that the cluster has never seen, on three ports from {@code port} upward. */
  public Node addNode(String name, int port) {
    String data = folder.resolve(name).toString();
    String run = Path.of(Json.text(model, "run")).resolveSibling(name).toString();
    ObjectNode description = ((ObjectNode) model).deepCopy();
    description.put("name", name).put("data", data).put("run", run).remove("pid");
    String host = URI.create(Json.text(model, "http")).getScheme() + "://127.0.0.1:";
    description.put("http", host + port).put("admin", host + (port + 1));
    // A repeated option overrides the earlier one.
    List.of("--name", name, "--data", data, "--run-dir", run, "--port", Integer.toString(port))
        .forEach(description.withArrayProperty("command")::add);
    var node = new Node(description, folder, operator);
    nodes.add(node);
    node.start();
    return node;
  }

  public Path folder() {
    return folder;
  }

  /** Returns the certificate that clients must trust, if the cluster uses TLS. */
  public Optional<Path> authority() {
    return credentials.map(it -> it.resolve("ca.pem"));
  }

  public Process launcher() {
    return launcher;
  }

  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  public List<Member> coordinators() {
    return coordinators;
  }

  /** Returns what commands take as {@code --coordinator}. */
  public String connectString() {
    return connectString;
  }

  public List<Member> members() {
    return Stream.concat(coordinators.stream(), nodes.stream()).toList();
  }

  public Node node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  /** Returns where one node believes that an object is, if it says. */
  public Optional<Placement> placement(Node informant, String type, String id) {
    Answer answer = informant.askAdmin("/objects/" + type + "/" + id);
    if (answer.status() != 200 || !answer.json().path("owner").isString()) {
      return Optional.empty();
    }
    List<Node> replicas =
        answer.json().required("replicas").valueStream().map(it -> node(it.stringValue())).toList();
    return Optional.of(
        new Placement(
            node(answer.text("owner")), replicas, answer.json().required("epoch").asLong()));
  }

  /** Returns where an object is, as soon as its owner agrees. No node may be paused. */
  public Placement placement(String type, String id) {
    long deadline = Time.after(START_LIMIT);
    while (Time.now() < deadline) {
      for (Node node : nodes) {
        var claimed = placement(node, type, id).filter(placement -> placement.owner() == node);
        if (claimed.isPresent()) {
          return claimed.get();
        }
      }
      Time.sleep(Duration.ofMillis(100));
    }
    throw new IllegalStateException("no node says that it owns " + type + " " + id);
  }

  public void awaitFullStrength() {
    for (Node node : nodes) {
      if (!Time.await(
              START_LIMIT, () -> !node.isRunning() || (node.isReady() && node.seesFullStrength()))
          || !node.isRunning()) {
        throw new IllegalStateException(
            node + " does not report full strength: " + node.askAdmin("/cluster"));
      }
    }
  }

  /** Takes a backup, and returns whether that succeeded. The command's output is kept beside it. */
  public boolean backUp(Path target) {
    return operate(logOf(target), List.of(nodes.getFirst()), "backup", target.toString());
  }

  /** Runs an operator's command through any node, and returns whether it succeeded. */
  public boolean operate(String... command) {
    return operate(folder.resolve("operator.log"), nodes, command);
  }

  private boolean operate(Path log, List<Node> through, String... command) {
    var words = new ArrayList<>(List.of(log.toString(), checkout.resolve("holdfast").toString()));
    words.addAll(List.of(command));
    through.forEach(node -> words.add("--admin=" + node.admin().address().getAuthority()));
    credentials.ifPresent(it -> words.add("--tls=" + it));
    return Shell.succeeds("log=$1; shift; \"$@\" >>\"$log\" 2>&1", words.toArray(String[]::new));
  }

  /** Kills every process, and leaves the folder as it is. */
  @Override
  public void close() {
    killForGood();
    Runtime.getRuntime().removeShutdownHook(reaper);
    for (Node node : nodes) {
      node.http().close();
      node.admin().close();
    }
    if (shim != null) {
      shim.close();
    }
  }

  /** Removes what the processes stored, and keeps their logs. */
  public void discardData() {
    for (Member member : members()) {
      Folders.delete(member.data());
      member.loseRunFolder();
    }
  }

  /** The launcher's output, which also says how each process exited. */
  public static Path logOf(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".log");
  }

  private void killForGood() {
    members().forEach(Member::retire);
    killAll();
  }

  /** The launcher goes last, because it is the one that reaps its children. */
  private void killAll() {
    Member.kill(members());
    launcher.descendants().forEach(ProcessHandle::destroyForcibly);
    launcher.destroyForcibly().onExit().join();
  }

  private static boolean isNew(String description, String stale) {
    return !description.isEmpty() && !description.equals(stale);
  }

  static String readIfThere(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException absent) {
      return "";
    }
  }
}
