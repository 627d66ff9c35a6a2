package dev.holdfast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.security.Security;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test holds the peer port, so a node that is let start gets no further than that. */
@Timeout(120)
class AnonymousClientsIT {
  /** ZooKeeper reads certificates once in a process, so the tests share them. */
  @TempDir static Path folder;

  private final StringWriter errors = new StringWriter();

  public static final class Open implements Application {
    @Override
    public void define(Definition app) {
      app.type("thing", _ -> new Object());
    }
  }

  public static final class Guarded implements Application {
    @Override
    public void define(Definition app) {
      new Open().define(app);
      app.authenticator(knock -> knock.header("User"));
    }
  }

  @BeforeAll
  static void makeCertificates() {
    assertThat(
            Commands.commandLine(Map.of())
                .execute("certs", "--dir=" + folder, "localhost,127.0.0.1"))
        .isZero();
  }

  @Test
  void aNodeWithNoAuthenticatorRefusesToListenBeyondLoopbackEvenWithTls() throws Exception {
    assertThat(start(Open.class, "0.0.0.0", "--tls @/localhost")).isEqualTo(2);

    assertThat(errors.toString()).contains("no authenticator", "--allow-anonymous");
    assertThat(folder.resolve("data")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0, --tls @/localhost --allow-anonymous",
    "0.0.0.0, --insecure",
    "127.0.0.1, --tls @/localhost"
  })
  void aNodeWithNoAuthenticatorListensIfToldToOrOnLoopback(String bind, String flags)
      throws Exception {
    start(Open.class, bind, flags);

    assertThat(errors.toString()).contains("cannot listen");
  }

  @Test
  void aNodeWithAnAuthenticatorNeedsNoFlagToListenBeyondLoopback() throws Exception {
    start(Guarded.class, "0.0.0.0", "--tls @/localhost");

    assertThat(errors.toString()).contains("cannot listen");
  }

  private int start(Class<? extends Application> app, String bind, String flags) throws Exception {
    try (var jar = new JarOutputStream(Files.newOutputStream(folder.resolve("app.jar")))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
      jar.write(app.getName().getBytes(UTF_8));
    }
    Security security =
        flags.contains("--tls") ? Security.load(folder.resolve("localhost")) : Security.OFF;
    int port = FreePorts.run(3);
    try (var ensemble =
            new TestEnsemble(Files.createTempDirectory(folder, "coordinator"), 1, security);
        var _ = new ServerSocket(port + 2, 1, InetAddress.getByName(bind))) {
      Founding.initialise(
          ensemble.connectString(), security, ClusterSettings.ofNewCluster(3, 3, 3));
      return run(
          ("node --name a --data @/data --app @/app.jar --host localhost --bind %s --port %d"
                  + " --coordinator %s %s")
              .formatted(bind, port, ensemble.connectString(), flags));
    }
  }

  private int run(String arguments) {
    return Commands.commandLine(Map.of())
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.replace("@", folder.toString()).split(" "));
  }
}
