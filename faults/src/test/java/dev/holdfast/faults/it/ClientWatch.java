package dev.holdfast.faults.it;

import dev.holdfast.client.Holdfast;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.MapMessage;
import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A watch of a show by one of the real clients, which notes every connection that it tries. */
final class ClientWatch implements AutoCloseable {
  private static final String SCRIPT =
      """
      const [library, path, ...nodes] = process.argv.slice(1);
      const { Holdfast } = await import(library);
      Math.random = () => 0; // It starts at the first node.
      const openSocket = (url) => (console.log(url), new WebSocket(url));
      const onMessage = (bytes) => console.log(Buffer.from(bytes).toString("hex"));
      new Holdfast({ nodes, openSocket }).watch(path, { onMessage });
      """;

  private final List<Integer> ports = new CopyOnWriteArrayList<>();
  private volatile int version = -1;
  private Runnable stop;

  private ClientWatch() {}

  /** The client is told of only one node, and must learn of the others from its map. */
  static ClientWatch inJava(Node start, String show) {
    var watch = new ClientWatch();
    ProxySelector usual = ProxySelector.getDefault();
    ProxySelector.setDefault(watch.new Observer());
    Holdfast client = Holdfast.at(start.http().address().toString()).build();
    ProxySelector.setDefault(usual);
    watch.stop = client::close;
    client.watch("/shows/" + show + "/watch", watch::onMessage);
    Site.await("the watch has a map", () -> watch.version >= 0);
    if (watch.portsTried().getLast() == start.http().address().getPort()) {
      return watch;
    }
    watch.close(); // The map came so soon that the client chose another node from it.
    return inJava(start, show);
  }

  static ClientWatch inTypeScript(List<Node> nodes, String show) throws IOException {
    var command =
        new ArrayList<>(
            List.of("node", "--experimental-websocket", "--input-type=module", "-e", SCRIPT));
    command.add(
        Cluster.checkout().resolve("client/typescript/dist/holdfast.js").toUri().toString());
    command.add("/shows/" + show + "/watch");
    nodes.forEach(node -> command.add(node.http().address().toString()));
    Process process = new ProcessBuilder(command).start();
    var watch = new ClientWatch();
    watch.stop = process.toHandle()::destroy;
    Thread.startVirtualThread(() -> process.inputReader().lines().forEach(watch::onLine));
    Site.await("the watch has a map", () -> watch.version >= 0);
    return watch;
  }

  List<Integer> portsTried() {
    return List.copyOf(ports);
  }

  int version() {
    return version;
  }

  @Override
  public void close() {
    stop.run();
  }

  private void onLine(String line) {
    if (line.startsWith("ws:")) {
      ports.add(URI.create(line).getPort());
    } else {
      onMessage(HexFormat.of().parseHex(line));
    }
  }

  private void onMessage(byte[] message) {
    version = MapMessage.decode(message).version();
  }

  /** The JDK asks it about every request. */
  private final class Observer extends ProxySelector {
    @Override
    public List<Proxy> select(URI uri) {
      if (uri.getPath().endsWith("/watch")) {
        ports.add(uri.getPort());
      }
      return List.of(Proxy.NO_PROXY);
    }

    @Override
    public void connectFailed(URI uri, SocketAddress proxy, IOException failure) {}
  }
}
