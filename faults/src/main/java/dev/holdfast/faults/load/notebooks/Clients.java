package dev.holdfast.faults.load.notebooks;

import static java.util.Objects.requireNonNull;

import dev.holdfast.client.Holdfast;
import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The clients of one cluster. Whatever is sent through them is recorded, with its outcome. */
final class Clients implements AutoCloseable {
  private final Recorder recorder;
  private final Driver java;
  private final TypeScriptDriver typeScript;

  /**
   * Java clients that each know one node, which forwards. Only these keep trying a deposed owner.
   */
  private final Map<String, Driver> pinned = new LinkedHashMap<>();

  private final AtomicLong answered = new AtomicLong();

  Clients(Cluster cluster, Recorder recorder) {
    this.recorder = recorder;
    Optional<SSLContext> tls = cluster.authority().map(Clients::trusting);
    java = new JavaDriver("java", () -> builder(cluster.nodes(), tls));
    for (Node node : cluster.nodes()) {
      pinned.put(
          node.name(),
          new JavaDriver("java via " + node, () -> builder(List.of(node), tls).onlyTheseNodes()));
    }
    typeScript = new TypeScriptDriver(cluster);
  }

  Driver java() {
    return java;
  }

  Driver typeScript() {
    return typeScript;
  }

  Driver via(String node) {
    return requireNonNull(pinned.get(node));
  }

  List<String> nodes() {
    return List.copyOf(pinned.keySet());
  }

  Driver any() {
    var random = ThreadLocalRandom.current();
    return switch (random.nextInt(5)) {
      case 0, 1 -> java;
      case 2, 3 -> typeScript;
      default -> via(nodes().get(random.nextInt(pinned.size())));
    };
  }

  long answered() {
    return answered.get();
  }

  Driver.Result send(Driver driver, Request request) {
    long start = Time.now();
    Driver.Result result = driver.send(request);
    record(
        new Invocation(
            start,
            Time.now(),
            driver.name(),
            request.operation(),
            request.notebook(),
            request.key(),
            request.body() == null ? "" : Json.write(request.body()),
            result.outcome(),
            result.status(),
            Json.write(result.body())));
    if (result.outcome().isDefinite()) {
      answered.incrementAndGet();
    }
    return result;
  }

  void record(Event event) {
    recorder.record(History.NOTEBOOKS, event);
  }

  @Override
  public void close() {
    java.close();
    typeScript.close();
    pinned.values().forEach(Driver::close);
  }

  private static Holdfast.Builder builder(List<Node> nodes, Optional<SSLContext> tls) {
    Holdfast.Builder builder =
        Holdfast.at(
            nodes.stream().map(node -> node.http().address().toString()).toArray(String[]::new));
    tls.ifPresent(builder::tls);
    return builder;
  }

  private static SSLContext trusting(Path authority) {
    try (var in = Files.newInputStream(authority)) {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot trust " + authority, e);
    }
  }
}
