package dev.holdfast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.json.Json;
import dev.holdfast.json.OwnJson;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.node.inspect.ObjectView;
import dev.holdfast.runtime.node.inspect.OpenWork;
import dev.holdfast.runtime.node.inspect.StateQuery;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.server.backup.History;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** {@code inspect --state}. */
final class StateOptions {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cs}]");
  private static final Pattern BEYOND_ASCII = Pattern.compile("[^ -~]");

  @Option(names = "--state", required = true, description = "Show what the object has stored.")
  boolean wanted;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Only this cell or map, or a kind of work, such as #timers.",
      showDefaultValue = Visibility.NEVER)
  String name = "";

  @Option(
      names = "--after",
      paramLabel = "KEY",
      description = "Begin that map after this key. One in double quotes is read as JSON.",
      showDefaultValue = Visibility.NEVER)
  @Nullable String after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Entries of each map or kind, up to 1000.")
  int limit = 20;

  @Option(
      names = "--backup",
      paramLabel = "PLACE",
      showDefaultValue = Visibility.NEVER,
      description = "Read this continuous backup, and not a running cluster.")
  @Nullable Location backup;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      showDefaultValue = Visibility.NEVER,
      description = "Its moment, " + BackupSource.TIME + ". The default is the newest.")
  @Nullable Instant at;

  void show(ObjectAddress object, AdminPort admin, Report report)
      throws IOException, InterruptedException {
    BackupSource source = BackupSource.of(backup, at, "--backup");
    byte[] json = source == null ? ask(object, admin) : read(object, source, report);
    report.jsonResult(json, textOf(OwnJson.treeOf(json)));
  }

  private byte[] read(ObjectAddress object, BackupSource source, Report report)
      throws IOException, InterruptedException {
    if (source.snapshot().isPresent()) {
      throw new IllegalArgumentException(
          source.location() + " is a backup of one moment. Read it with holdfast export");
    }
    var query = new StateQuery(object, name, after == null ? null : keyOf(after), limit);
    try (var history = History.open(source.location())) {
      return history.read(
          history.momentsOf(object),
          source.at(),
          (moment, store) -> {
            report.progress("As of " + Moments.textOf(moment.millis()) + ":");
            var shard = new ShardStore(store.reader(), moment.recipes().firstKey());
            return Json.write(ObjectView.of(query, query.read(shard)));
          });
    }
  }

  private byte[] ask(ObjectAddress object, AdminPort admin)
      throws IOException, InterruptedException {
    String path =
        "/objects/%s/state?limit=%d&name=%s"
            .formatted(object, limit, URLEncoder.encode(name, UTF_8));
    return admin.ask(
        "GET",
        after == null ? path : path + "&after=" + URLEncoder.encode(keyOf(after), UTF_8),
        "");
  }

  private String textOf(JsonNode view) {
    var lines = new ArrayList<String>();
    view.path("cells").forEachEntry((cell, value) -> lines.add("cell " + cell + "  " + value));
    view.path("maps")
        .forEachEntry((map, page) -> {
          lines.add("map " + map);
          page.path("entries")
              .forEach(it -> lines.add("  " + it.path("key") + "  " + it.path("value")));
          addHint(map, page, lines);
        });
    for (JsonNode work : view.path("work")) {
      lines.add(work.path("kind").asString() + " (" + work.path("count") + ")");
      work.path("items").forEach(item -> lines.add("  " + lineOf(item)));
      addHint(Shell.word(OpenWork.MARK + work.path("kind").asString()), work, lines);
    }
    if (lines.isEmpty()) {
      lines.add(
          view.path("object").asString()
              + " has stored nothing"
              + (name.isEmpty() ? "." : " there."));
    }
    // Stored text comes from outside, and must not be able to command a terminal.
    return lines.stream().map(it -> escape(CONTROL, it)).collect(Collectors.joining("\n"));
  }

  private static void addHint(String name, JsonNode page, List<String> lines) {
    if (page.hasNonNull("next")) {
      lines.add(
          "  and more: --name " + name + " --after=" + argumentFor(page.path("next").asString()));
    }
  }

  private static String lineOf(JsonNode item) {
    var words = new ArrayList<String>();
    Stream.of("name", "state", "time", "detail")
        .filter(item::hasNonNull)
        .forEach(it -> words.add(item.path(it).asString()));
    if (item.path("failures").asInt() > 0) {
      words.add("failures: " + item.path("failures"));
    }
    if (item.hasNonNull("content")) {
      words.add(item.path("content").toString());
    }
    return String.join("  ", words).stripTrailing();
  }

  /** For a shell, into which the operator will paste it. It survives any terminal and locale. */
  private static String argumentFor(String key) {
    if (key.matches("\\w[\\w.-]*")) {
      return key;
    }
    return Shell.word(escape(BEYOND_ASCII, StringNode.valueOf(key).toString()));
  }

  private static String keyOf(String argument) {
    try {
      return argument.startsWith("\"")
          ? OwnJson.treeOf(argument.getBytes(UTF_8)).asString()
          : argument;
    } catch (JacksonException e) {
      throw new IllegalArgumentException("--after begins with a double quote, but is not JSON", e);
    }
  }

  private static String escape(Pattern unsafe, String text) {
    return unsafe
        .matcher(text)
        .replaceAll(found ->
            found.group().chars().mapToObj("\\\\u%04x"::formatted).collect(Collectors.joining()));
  }
}
