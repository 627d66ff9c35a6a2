package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Retired;
import dev.holdfast.replication.wire.Decoder;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every version of a record that lacks, has or has retired each of three components, in every
 * history of three jars that the check at start admits.
 */
class SchemaFamiliesTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final int VERSIONS = 27;

  @Test
  void noJarLosesOrMisreadsAComponentAndTheNewestReadsEverything(@TempDir Path folder)
      throws Exception {
    int histories = 0;
    try (URLClassLoader loader = compileVersions(folder)) {
      for (int code = 0; code < VERSIONS * VERSIONS * VERSIONS; code++) {
        var jars = new ArrayList<Class<?>>();
        for (int rest = code; jars.size() < 3; rest /= VERSIONS) {
          jars.add(loader.loadClass("V" + rest % VERSIONS));
        }
        if (follows(jars, 1, 0) && follows(jars, 2, 1)) {
          // The history relies on this, since it keeps only the latest version.
          assertThat(follows(jars, 2, 0)).as("%s", jars).isTrue();
          histories++;
          for (Class<?> writer : jars) {
            for (Class<?> rewriter : jars) {
              check(jars, writer, rewriter);
            }
          }
        }
      }
    }
    assertThat(histories).isGreaterThan(500);
  }

  private static <V> void check(List<Class<?>> jars, Class<?> writer, Class<V> rewriter)
      throws Exception {
    Object[] filled =
        Stream.of(writer.getRecordComponents()).map(it -> "of " + it.getName()).toArray();
    Object first = writer.getDeclaredConstructors()[0].newInstance(filled);
    byte[] stored = encode(writer, first);
    Codec<V> codec = Codec.of(rewriter);
    try {
      V read = codec.decode(stored);
      var in = new Decoder(stored);
      boolean isKept = codec.holdsRetired(Schema.read(in), in);
      assertThat(isKept)
          .isEqualTo(!contentOf(read).keySet().containsAll(contentOf(first).keySet()));
      stored = codec.encode(read);
    } catch (SchemaConflictException waits) {
      assertThat(rewriter).as("%s", waits).isNotEqualTo(jars.getLast());
    }
    for (Class<?> reader : jars) {
      try {
        contentOf(Codec.of(reader).decode(stored))
            .forEach((name, value) ->
                assertThat(value).isEqualTo(hasComponent(writer, name) ? "of " + name : "null"));
      } catch (SchemaConflictException waits) {
        assertThat(reader).as("%s", waits).isNotEqualTo(jars.getLast());
      }
    }
  }

  private static boolean hasComponent(Class<?> type, String name) {
    return Stream.of(type.getRecordComponents()).anyMatch(it -> it.getName().equals(name));
  }

  private static Map<String, String> contentOf(Object record) throws Exception {
    var content = new TreeMap<String, String>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      content.put(component.getName(), String.valueOf(component.getAccessor().invoke(record)));
    }
    return content;
  }

  private static <V> byte[] encode(Class<V> type, Object value) {
    return Codec.of(type).encode(type.cast(value));
  }

  private static boolean follows(List<Class<?>> jars, int later, int earlier) {
    Schema was = Codec.of(jars.get(earlier)).schema();
    return Codec.of(jars.get(later)).schema().conflictsFollowing(was, "value").isEmpty();
  }

  private static URLClassLoader compileVersions(Path folder) throws Exception {
    Path api = Path.of(Retired.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var arguments = new ArrayList<>(List.of("-proc:none", "-cp", api.toString()));
    for (int version = 0; version < VERSIONS; version++) {
      var components = new ArrayList<String>();
      var retired = new ArrayList<String>();
      int rest = version;
      for (String name : NAMES) {
        if (rest % 3 == 1) {
          // Half of the versions have their components in the other order.
          components.add(version % 2 == 0 ? 0 : components.size(), "String " + name);
        } else if (rest % 3 == 2) {
          retired.add('"' + name + '"');
        }
        rest /= 3;
      }
      String source =
          "@dev.holdfast.api.Retired({%s}) public record V%d(%s) {}"
              .formatted(String.join(",", retired), version, String.join(",", components));
      arguments.add(Files.writeString(folder.resolve("V" + version + ".java"), source).toString());
    }
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    assertThat(javac.run(System.out, System.err, arguments.toArray(String[]::new))).isZero();
    return new URLClassLoader(new URL[] {folder.toUri().toURL()}, Retired.class.getClassLoader());
  }
}
