package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Timeout(60)
class CommandsTest {
  @TempDir Path folder;
  private final StringWriter errors = new StringWriter();

  @BeforeEach
  void makeApplication() throws IOException {
    Files.createFile(folder.resolve("app.jar"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster --dir @ --app @/app.jar --nodes many    | is not an int
          cluster --dir @ --app @/app.jar --nodes 2       | 3 replicas need at least 3 nodes
          cluster --dir @ --app @/app.jar --replicas 4    | 3 or 5 replicas
          cluster --dir @ --app @/app.jar --shards 0      | 1 to 65536 shards
          cluster --dir @ --app @/app.jar --coordinators 2 | 1, 3 or 5 members
          cluster --dir @ --app @/app.jar --zones 4       | cannot be spread over 4 zones
          cluster --dir @ --app @/app.jar --base-port 65530 | do not lie between 1 and 65535
          cluster --dir @ --app @/app.jar --heap big      | such as 512m
          coordinator --members nowhere                   | is not HOST:PORT
          coordinator --members a:1,b:1,c:1 --id 4        | ids are [1, 2, 3]
          coordinator --members a:1,b:1,c:1 --presume-lost 2,3 | only a minority
          coordinator --data @ --run-dir @/run            | outside the data folder
          node --name a/b                                 | not a valid name
          node --name a --machine rack/7                  | not a valid name
          node --name a --data @ --run-dir @/run          | outside the data folder
          node --repair-grace soon                        | is not a time
          node --name a --host a --bind 0.0.0.0           | give --tls
          node --name a --tls @ --insecure                | leave one out
          coordinator --members 192.0.2.1:2181            | give --tls
          certs --dir @ ../up                             | not a host's name
          backup s3://bucket/monday                       | it is a URL
          restore gs://bucket/monday                      | s3://BUCKET/PREFIX
          restore monday --at yesterday                   | with its time zone
          export show --at 2027-01-10T14:05:00Z           | --at needs --backup
          certs --dir gs://bucket/certs alpha             | it is a URL
          expect show/demo                                | --writes
          expect demo --writes 1                          | TYPE/ID
          expect show/demo --writes -1                    | --writes is 0 to 9999999
          expect show/demo --writes 10000000              | --writes is 0 to 9999999
          expect show/demo --writes 1 --minutes 0         | --minutes 1 to 99999
          expect show/demo --writes 1 --minutes 100000    | --minutes 1 to 99999
          init --nodes 3                                  | --coordinator
          init --nodes 3 --coordinator host:port          | not a ZooKeeper connect string
          """)
  void aBadFlagIsExplained(String arguments, String explanation) {
    assertThat(run(arguments)).isEqualTo(2);
    assertThat(errors.toString()).contains(explanation, "--help").doesNotContain("\tat ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster --dir @ --app @/missing.jar                  | no application jar
          node --name a --app @/missing.jar                    | no application jar
          node --name a --app @/app.jar --secret key=@/missing | --secret key
          """)
  void aFileThatMayYetAppearIsExplainedWithAStatusThatIsTriedAgain(
      String arguments, String explanation) {
    assertThat(run(arguments)).isEqualTo(1);
    assertThat(errors.toString()).contains(explanation).doesNotContain("\tat ");
  }

  @ParameterizedTest
  @CsvSource({
    "--set hush, KEY=VALUE",
    "--sett=password=hush, Unknown option: '--sett'",
    "--sett password=hush, Unknown option: '--sett'",
    "--set password=two hush, belongs to no option",
    "--port --set=password=hush, but found '--set'"
  })
  void anErrorQuotesNoSetting(String flags, String explanation) {
    assertThat(run("node --name a --app @/a.jar --data @ --coordinator 127.0.0.1:1 " + flags))
        .isEqualTo(2);

    assertThat(errors.toString()).contains(explanation).doesNotContain("hush");
  }

  @Test
  void theParserGivesNoWarningsSinceTheyQuoteSettings() {
    CommandLine.tracer().setLevel(CommandLine.TraceLevel.WARN);

    Commands.commandLine(Map.of()).parseArgs("node", "--set=password=hu\"sh");

    assertThat(CommandLine.tracer().isWarn()).isFalse();
  }

  @Test
  void aSettingThatTheLocaleCouldNotDecodeIsRefused() {
    assertThat(run("cluster --dir @ --app @/missing.jar --set greeting=Caf\uFFFD")).isEqualTo(2);
    assertThat(errors.toString()).contains("UTF-8");
  }

  @Test
  void aNodeFindsItsOwnAddressThroughAnyMemberOfTheCoordinator() throws IOException {
    assertThat(ConnectString.parse("gone.invalid:2181,127.0.0.1:2181").localAddress())
        .isEqualTo("127.0.0.1");

    assertThat(run("node --name a --coordinator gone.invalid:2181,too.invalid:2181")).isEqualTo(1);
    assertThat(errors.toString()).contains("gone.invalid", "too.invalid");
  }

  @Test
  void aPortInUseIsNamedAndAnOldClusterFileIsRemoved() throws IOException {
    int base = FreePorts.run(14);
    Files.writeString(folder.resolve("cluster.json"), "{}");

    try (var _ = new ServerSocket(base + 4, 1, InetAddress.getLoopbackAddress())) {
      assertThat(run("cluster --dir @ --app @/app.jar --base-port " + base)).isEqualTo(1);
    }

    assertThat(errors.toString()).contains("cannot use port " + (base + 4), "--base-port");
    assertThat(folder.resolve("cluster.json")).doesNotExist();
  }

  @Test
  void aClusterCannotBeGivenAnotherShape() throws IOException {
    try (var made = new ClusterFolder(folder)) {
      made.save(new Shape(5, 80, 3, 1, 1, 7000, ""));
    }

    assertThat(run("cluster --dir @ --app @/app.jar --nodes 4")).isEqualTo(2);
    assertThat(errors.toString()).contains("was made with --nodes 5");
  }

  @Test
  void aNodeMustGoByANameInItsCertificate() {
    assertThat(run("certs --dir @ alpha")).isZero();

    assertThat(run("node --name a --tls @/alpha --host beta --bind 0.0.0.0")).isEqualTo(2);
    assertThat(errors.toString()).contains("not for beta", "holdfast certs beta");
  }

  @Test
  void theLaunchersHelpNamesEveryCommand() throws IOException {
    String launcher = Files.readString(Path.of("..", "holdfast"));

    assertThat(Commands.commandLine().getSubcommands().keySet())
        .allSatisfy(name -> assertThat(launcher).containsPattern("\n  " + name + " {2,}\\w"));
  }

  private int run(String arguments) {
    return Commands.commandLine(Map.of())
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.replace("@", folder.toString()).split(" "));
  }
}
