package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationTest {
  @TempDir Path folder;

  @Test
  void aFlagBeatsTheEnvironmentWhichBeatsTheFile() throws IOException {
    String file =
        file(
            "# A note;name = file;zone = file;port = 1;insecure = true;set.a = x=1;set.b = 2;set.c"
                + " = 2");
    var environment =
        Map.of(
            "HOLDFAST_CONFIG",
            file,
            "HOLDFAST_ZONE",
            "variable",
            "HOLDFAST_PORT",
            "2",
            "HOLDFAST_SET_b",
            "3");

    NodeCommand node = parse(environment, "node", "--port", "3", "--set", "c=4");

    assertThat(node.name).isEqualTo("file");
    assertThat(node.guard.insecure).isTrue();
    assertThat(node.zone).isEqualTo("variable");
    assertThat(node.port).isEqualTo(3);
    assertThat(node.application.settings()).isEqualTo(Map.of("a", "x=1", "b", "3", "c", "4"));
  }

  @Test
  void theVariablesThatKubernetesSetsForAServiceAreNoSettings() {
    var environment =
        Map.of(
            "HOLDFAST_PORT", "tcp://10.0.0.1:80",
            "HOLDFAST_SET_PORT", "tcp://10.0.0.2:80",
            "HOLDFAST_SET_PORT_80_TCP_ADDR", "10.0.0.2",
            "HOLDFAST_SET_SERVICE_HOST", "10.0.0.2",
            "HOLDFAST_SET_QUEUE_PORT", "tcp://queue:1");

    NodeCommand node = parse(environment, "node");

    assertThat(node.port).isEqualTo(7000);
    assertThat(node.application.settings()).isEqualTo(Map.of("QUEUE_PORT", "tcp://queue:1"));
  }

  @Test
  void aByteOrderMarkIsNoPartOfASettingOrASecret() throws IOException {
    Path key = Files.writeString(folder.resolve("key"), "\uFEFFabc\r\n");

    NodeCommand node =
        parse(Map.of(), "node", "--config", file("\uFEFF# A note;secret.a = " + key));

    assertThat(node.application.settingsWithSecrets()).isEqualTo(Map.of("a", "abc"));
  }

  @ParameterizedTest
  @CsvSource({"' ', UTF-8, is empty", "abc, UTF-16, is not text in UTF-8"})
  void anUnusableSecretIsABadSetting(String text, Charset charset, String why) throws IOException {
    Path key = Files.writeString(folder.resolve("key"), text, charset);
    NodeCommand node = parse(Map.of(), "node", "--secret", "a=" + key);

    assertThatIllegalArgumentException()
        .isThrownBy(node.application::settingsWithSecrets)
        .withMessage("--secret a: " + key + " " + why);
  }

  @Test
  void aListIsReplacedAndNotAddedTo() {
    CoordinatorCommand member =
        parse(Map.of("HOLDFAST_MEMBERS", "a:1,b:1,c:1"), "coordinator", "--members=d:1");

    assertThat(member.members).hasSize(1);
  }

  @Test
  void theEnvironmentCanBeIgnored() {
    NodeCommand node = parse(Map.of("HOLDFAST_PORT", "1"), "node", "--ignore-environment");

    assertThat(node.port).isEqualTo(7000);
  }

  @Test
  void theEnvironmentSaysWhereAClusterIsButNeverConsentsToALoss() {
    var environment =
        Map.of("HOLDFAST_ADMIN", "far:1", "HOLDFAST_CONFIRMED_WRITES_MAY_BE_LOST", "true");

    var parsed = Commands.commandLine(environment).parseArgs("accept-loss").subcommand();

    assertThat(parsed.hasMatchedOption("--admin")).isTrue();
    assertThat(parsed.matchedOptions()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zone = a;prot = hush  | line 2: there is no setting 'prot'; there are coordinator, name
          hush                  | line 1: write NAME = VALUE
          set = hush            | set.KEY
          set.a = hush;set.a = hush | line 2: 'set.a' is already set
          zone = a;port = many  | node.conf, line 2)
          zone = a;repair-rate = 0 | --repair-rate is from
          set.a = hush # note   | line 1: write the value without
          set.a = "hush"        | line 1: write the value without
          host = 0.0.0.0        | give --tls
          """)
  void aMistakeInTheFileIsPlaced(String lines, String explanation) throws IOException {
    var errors = new StringWriter();

    int status =
        Commands.commandLine(Map.of("HOLDFAST_NAME", "n"))
            .setErr(new PrintWriter(errors, true))
            .execute("node", "--config", file(lines));

    assertThat(status).isEqualTo(2);
    assertThat(errors.toString()).contains(explanation).doesNotContain("hush");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "coordinator"})
  void theSampleFilesAreUnderstood(String server) {
    var sample = Path.of("..", "deploy", "systemd", server + ".conf");

    var parsed = Commands.commandLine(Map.of()).parseArgs(server, "--config=" + sample);

    assertThat(parsed.subcommand().hasMatchedOption("--tls")).isTrue();
  }

  private String file(String lines) throws IOException {
    return Files.writeString(folder.resolve("node.conf"), lines.replace(';', '\n')).toString();
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // Each caller knows which command it names.
  private static <T> T parse(Map<String, String> environment, String... arguments) {
    var parsed = Commands.commandLine(environment).parseArgs(arguments);
    return parsed.subcommand().commandSpec().commandLine().getCommand();
  }
}
