package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The annotations here are what relocating Jackson makes: the same names in another package. */
class ReplyTypesTest {
  private static final String SOURCE =
      """
      import dev.holdfast.api.*;
      import java.lang.annotation.*;
      import java.util.*;
      public class Till implements Application {
        public void define(Definition app) { app.type("till", self -> self); }
        @Retention(RetentionPolicy.RUNTIME) @interface JacksonAnnotation {}
        @Retention(RetentionPolicy.RUNTIME) @JacksonAnnotation @interface JsonIgnore {}
        record Receipt(String card, @JsonIgnore String note) {}
        record Receipts(List<Receipt> all) {}
        record Plain(String card) {}
        static class Awkward {
          public int getA() { return 1; }
          public boolean isA() { return true; }
          public Optional<java.time.Instant> getAt() { return Optional.empty(); }
        }
        enum Kind { A; static { if (true) throw new IllegalStateException("unusable"); } }
        Receipt last;
        Cell<Receipt> saved;
        Receipts all() { return null; }
        Reply see() { BODY }
      }
      """;

  private @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return Reply.ok(new Receipt(\"visa\", \"private\"));",
        "var it = new Receipt(\"visa\", \"private\"); saved.set(it); return Reply.created(it);",
        "return Reply.ok(all());",
        "return Reply.ok(last);",
        "var it = saved.get().orElseThrow(); return Reply.ok(it);"
      })
  void aJarWhoseReplyHasAnotherJacksonsAnnotationsIsRefused(String body) throws IOException {
    assertThat(flawOf(body).orElseThrow()).contains("Receipt", "JsonIgnore", "relocate neither");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "saved.set(new Receipt(\"visa\", \"private\")); return Reply.noContent();",
        "return Reply.ok(new Plain(last.card()));",
        "return Reply.ok(last.card().length());",
        "return Reply.ok(new Awkward());",
        "return Reply.ok(Kind.A);",
        "return Reply.ok(last.card().split(\",\"));"
      })
  void oneThatOnlyUsesSuchATypeIsNot(String body) throws IOException {
    assertThat(flawOf(body)).isEmpty();
  }

  private Optional<String> flawOf(String body) throws IOException {
    Path root = folder.resolve("till");
    Path services = Files.createDirectories(root.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), "Till");
    Files.writeString(root.resolve("Stray.class"), "no class");
    Path source = Files.writeString(root.resolve("Till.java"), SOURCE.replace("BODY", body));
    Path jar = folder.resolve("till.jar");
    run("javac", "-cp", System.getProperty("java.class.path"), source.toString());
    run("jar", "cf", jar.toString(), "-C", root.toString(), ".");
    return ApplicationJar.inspect(jar, Map.of()).flawOfReplies();
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
