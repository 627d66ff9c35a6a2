package dev.holdfast.cli.operate;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.coordinator.Applicant;
import dev.holdfast.host.thread.Together;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Roll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How the operator's commands reach a cluster: through the admin port of any one node. */
final class AdminPort {
  private static final int OVERLOADED = 429;
  private static final Set<Integer> VERDICTS = Set.of(400, 404, 409);
  private static final int FAILURES_SHOWN_MAX = 5;
  private static final int AT_ONCE = 16;
  private static final int REPEATS_MAX = 100;
  private static final Duration REPEAT_PAUSE = Duration.ofMillis(100);

  @Option(
      names = "--admin",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7001",
      description = "Any node's admin port. Of several, the first that can answer is used.")
  List<InetSocketAddress> addresses;

  @Option(
      names = "--tls",
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description = "A folder with the cluster's ca.pem and admin.token, if its nodes have --tls.")
  @Nullable Path tls;

  private @Nullable Http http;

  /** The first cluster that was met, as last seen. Its nodes stand in for those of the flag. */
  private volatile @Nullable Roll known;

  /** Those that failed to answer when last asked. They go last, since each can cost a timeout. */
  private final Set<InetSocketAddress> silent = ConcurrentHashMap.newKeySet();

  private record Problem(String detail) {}

  /** An answer that every node would give. */
  static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    Refusal(String why) {
      super(why);
    }
  }

  synchronized Http http() throws IOException {
    if (http == null) {
      http = new Http(tls);
    }
    return http;
  }

  /** Has every later request show the certificate of {@code --tls}. */
  synchronized void actAsMember() throws IOException {
    if (tls != null) {
      http = Http.asMember(tls);
    }
  }

  <T> T get(String path, Class<T> type) throws IOException, InterruptedException {
    byte[] answer = ask("GET", path, "");
    try {
      return Json.read(answer, type);
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "the answer to GET %s is not of this build of Holdfast. Run the command from the nodes' build. %s"
              .formatted(path, e.getMessage()),
          e);
    }
  }

  ClusterHealth health() throws IOException, InterruptedException {
    return get("/cluster", ClusterHealth.class);
  }

  /** The cluster's nodes that are up now. */
  Roll nodesUp() throws IOException, InterruptedException {
    Roll all = get("/nodes", Roll.class);
    Roll before = known;
    if (before == null || before.cluster().equals(all.cluster())) {
      known = all;
    }
    List<Roll.Entry> up = upIn(health(), all);
    return new Roll(
        all.cluster(), all.shards(), up.size() < all.nodes().size() ? widestView(all, up) : up);
  }

  /**
   * A node that is cut off takes the others for down, so whoever sees the most is believed. Views
   * are not merged, since a node that is cut off may still claim shards that it has lost.
   */
  private List<Roll.Entry> widestView(Roll all, List<Roll.Entry> up)
      throws IOException, InterruptedException {
    // Asking a dead machine costs a time-out. Of two that are up, one has not been asked yet.
    List<Roll.Entry> witnesses =
        2 * up.size() > all.nodes().size() ? up.stream().limit(2).toList() : all.nodes();
    List<Roll.Entry> widest =
        viewsOf(witnesses, all).values().stream()
            .reduce(up, (best, view) -> view.size() > best.size() ? view : best);
    // A witness may see a node that this command cannot reach.
    Set<Roll.Entry> answering =
        viewsOf(widest.stream().filter(it -> !up.contains(it)).toList(), all).keySet();
    return widest.stream().filter(it -> up.contains(it) || answering.contains(it)).toList();
  }

  private Map<Roll.Entry, List<Roll.Entry>> viewsOf(List<Roll.Entry> nodes, Roll all)
      throws IOException, InterruptedException {
    var views = new ConcurrentHashMap<Roll.Entry, List<Roll.Entry>>();
    Together.each(
        nodes,
        AT_ONCE,
        node -> {
          try {
            views.put(
                node, upIn(Json.read(askAt(node, "GET", "/cluster"), ClusterHealth.class), all));
          } catch (IOException | IllegalArgumentException _) {
            // It may well be down.
          }
        });
    return views;
  }

  private static List<Roll.Entry> upIn(ClusterHealth health, Roll all) {
    List<String> up =
        health.nodes().stream()
            .filter(ClusterHealth.Node::up)
            .map(ClusterHealth.Node::name)
            .toList();
    return all.nodes().stream().filter(it -> up.contains(it.name())).toList();
  }

  /** Asks one node, for what no other can answer. */
  byte[] askAt(Roll.Entry node, String method, String path, byte[] body)
      throws IOException, InterruptedException {
    try {
      return ask(List.of(node.admin()), method, path, body);
    } catch (Refusal e) {
      throw new Refusal(node.name() + ": " + e.getMessage());
    } catch (IOException e) {
      throw new IOException(node.name() + ": " + e.getMessage(), e);
    }
  }

  byte[] askAt(Roll.Entry node, String method, String path)
      throws IOException, InterruptedException {
    return askAt(node, method, path, new byte[0]);
  }

  void order(String method, String node, String what, String body)
      throws IOException, InterruptedException {
    Applicant.checkName(node);
    ask(method, "/nodes/" + node + "/" + what, body);
  }

  /** Every order is safe to repeat, so one that a node fails to answer goes to the next. */
  byte[] ask(String method, String path, String body) throws IOException, InterruptedException {
    var nodes = new ArrayList<>(addresses);
    Roll roll = known;
    if (roll != null) {
      roll.nodes().forEach(node -> nodes.add(node.admin()));
    }
    nodes.sort(Comparator.comparing(Set.copyOf(silent)::contains));
    return ask(nodes, method, path, body.getBytes(UTF_8));
  }

  private byte[] ask(List<InetSocketAddress> nodes, String method, String path, byte[] body)
      throws IOException, InterruptedException {
    var failures = new LinkedHashSet<String>();
    for (InetSocketAddress address : nodes) {
      String origin = http().origin(address);
      HttpResponse<byte[]> response;
      try {
        response = sendPatiently(method, origin + path, body);
      } catch (SSLException e) {
        failures.add("TLS with " + origin + " failed (" + e.getMessage() + "); see --tls");
        continue;
      } catch (IOException _) {
        silent.add(address);
        failures.add("no node answers at " + origin + "; see --admin and --tls");
        continue;
      }
      silent.remove(address);
      if (response.statusCode() == HTTP_OK) {
        return response.body();
      }
      if (speaksForTheCluster(response)) {
        throw new Refusal(explain(origin, response));
      }
      failures.add(explain(origin, response));
    }
    throw new IOException(
        failures.stream().limit(FAILURES_SHOWN_MAX).collect(Collectors.joining("\n")));
  }

  /**
   * Whether every node would refuse alike. A wrong port, token or host name is one address's fault.
   */
  private static boolean speaksForTheCluster(HttpResponse<byte[]> response) {
    return VERDICTS.contains(response.statusCode())
        && !Arrays.equals(response.body(), Problems.NO_ROUTE.body())
        && detailOf(response).isPresent();
  }

  /** A node with a small heap has no room for all the chunks that a restore sends at once. */
  private HttpResponse<byte[]> sendPatiently(String method, String url, byte[] body)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = http().send(method, url, body);
    for (int left = REPEATS_MAX; left > 0 && response.statusCode() == OVERLOADED; left--) {
      Thread.sleep(REPEAT_PAUSE);
      response = http().send(method, url, body);
    }
    return response;
  }

  private static String explain(String origin, HttpResponse<byte[]> response) {
    if (Arrays.equals(response.body(), Problems.NO_ROUTE.body())) {
      return origin
          + " has no such route: --admin takes the port after the clients', and the command must be"
          + " of the nodes' release";
    }
    return detailOf(response)
        .orElse(
            "%s is not a node's admin port: it answered %d"
                .formatted(origin, response.statusCode()));
  }

  private static Optional<String> detailOf(HttpResponse<byte[]> response) {
    try {
      return Optional.ofNullable(Json.read(response.body(), Problem.class).detail());
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
