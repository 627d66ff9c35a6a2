package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster in this process, and jars for it that are compiled here. */
@Timeout(400)
abstract class DeployFixture {
  /** The placeholders are the sum's further components, their values, its step, and more routes. */
  static final String SOURCE =
      """
      import dev.holdfast.api.*;
      import java.time.Duration;
      import java.util.Optional;
      public class Shop implements Application {
        public record Sum(long total %s) {}
        public static final Feed<Long, Long> TOTAL =
            Feed.json("total", Long.class, Long.class, (_, next) -> next);
        public static final class Till {
          final Cell<Sum> sum;
          final Publisher<Long> watchers;
          final Timers soon;
          Sockets lines;
          Till(Context self) {
            sum = self.cell("sum", Sum.class);
            watchers = self.publisher(TOTAL, () -> Optional.of(total()));
            soon = self.timers("soon", _ -> add());
            lines = self.sockets("lines", (line, _) -> lines.send(line, add()), _ -> {});
          }
          long total() { return sum.get().map(Sum::total).orElse(0L); }
          long add() {
            sum.set(new Sum(total() + 1 %s));
            watchers.publish(total());
            %s
            return total();
          }
        }
        public void define(Definition app) {
          app.type("till", Till::new)
              .post("/tills/{id}", (till, _) -> Reply.ok(till.add()))
              .post("/tills/{id}/soon", (till, _) -> {
                till.soon.set("t", Duration.ofSeconds(1));
                return Reply.noContent();
              })
              .get("/tills/{id}", (till, _) -> Reply.ok(till.total()))
              .watch("/tills/{id}/total", TOTAL)
              .socket("/tills/{id}/line", (till, _) -> till.lines.accept())
              %s;
        }
      }
      """;

  static final String NAMED = ".get(\"/tills/{id}/name\", (_, _) -> Reply.ok(\"%s\"))";

  @TempDir Path folder;
  TestCluster cluster;

  @BeforeEach
  void start() throws Exception {
    Path classes = classesNamed("first");
    Files.createDirectories(folder.resolve("cluster"));
    Files.move(classes, folder.resolve("cluster/app"));
    cluster = new TestCluster(folder.resolve("cluster"), "Shop", "--shards=6");
    await(() -> cluster.command("status").isEmpty());
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  /** Writes to twenty objects in turn, and notes each answer that is not the next total. */
  final class Buyers implements AutoCloseable {
    final List<Integer> failures = new CopyOnWriteArrayList<>();
    private final AtomicBoolean isOver = new AtomicBoolean();
    private final Thread thread = Thread.ofPlatform().daemon().start(this::buy);

    private void buy() {
      long[] totals = new long[20];
      for (int i = 0; !isOver.get(); i = (i + 1) % totals.length) {
        HttpResponse<String> answer = cluster.call("POST", "/tills/t" + i);
        if (answer.statusCode() != 200 || !answer.body().equals(Long.toString(++totals[i]))) {
          failures.add(answer.statusCode());
        }
      }
    }

    @Override
    public void close() throws InterruptedException {
      isOver.set(true);
      thread.join();
    }
  }

  List<String> jarsInStatus() {
    return Pattern.compile("\"jar\":\"([^ ]*) ")
        .matcher(cluster.admin(0, "GET", "/releases", "").body())
        .results()
        .map(it -> it.group(1))
        .toList();
  }

  /** Between them, these objects have every node for an owner. */
  List<String> namesAtEachNode() {
    return IntStream.range(0, 30)
        .mapToObj(it -> cluster.callLast("GET", "/tills/t" + it + "/name").body())
        .toList();
  }

  Path jarOf(String name, String components, String values, String step, String routes)
      throws IOException {
    return jarOf(name, SOURCE.formatted(components, values, step, routes));
  }

  Path jarOf(String name, UnaryOperator<String> edit) throws IOException {
    return jarOf(name, edit.apply(SOURCE.formatted("", "", "", "")));
  }

  Path jarOf(String name, String source) throws IOException {
    Path jar = folder.resolve(name + ".jar");
    run("jar", "cf", jar.toString(), "-C", compile(name, source).toString(), ".");
    return jar;
  }

  Path classesNamed(String name) throws IOException {
    return compile(name, SOURCE.formatted("", "", "", NAMED.formatted(name)));
  }

  private Path compile(String name, String source) throws IOException {
    Path root = folder.resolve(name);
    Path services = Files.createDirectories(root.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), "Shop");
    Path file = Files.writeString(root.resolve("Shop.java"), source);
    run("javac", "-cp", System.getProperty("java.class.path"), file.toString());
    return root;
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
