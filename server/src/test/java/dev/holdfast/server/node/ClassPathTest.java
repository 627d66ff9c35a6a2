package dev.holdfast.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.coordinator.Deployment.Jar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassPathTest {
  private @TempDir Path folder;

  @Test
  void aDigestDependsOnTheCodeAndNotOnWhenItWasPacked() throws IOException {
    String digest = digestOf("code", 1_000_000_000_000L);

    assertThat(digestOf("code", 2_000_000_000_000L)).isEqualTo(digest);
    assertThat(digestOf("edoc", 1_000_000_000_000L)).isNotEqualTo(digest);
  }

  @Test
  void aDigestCoversTheLibrariesThatManifestsName() throws IOException {
    Path app = jarNaming("thin.jar", "missing.jar my%20lib.jar");
    jarNaming("my lib.jar", "thin.jar app.jar");
    digestOf("code", 0);
    String digest = ClassPath.of(app).digest();

    digestOf("edoc", 0);

    assertThat(ClassPath.of(app).digest()).isNotEqualTo(digest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"link/", "holdsLink/", "release[1]/"})
  void aDigestCoversAllThatTheClassLoaderFindsInAFolder(String classPath) throws IOException {
    Path release = Files.createDirectory(folder.resolve("release[1]"));
    Files.createSymbolicLink(release.resolve("loop"), release);
    Files.createSymbolicLink(folder.resolve("link"), release);
    Files.createSymbolicLink(
        Files.createDirectory(folder.resolve("holdsLink")).resolve("com"), release);
    Path app = jarNaming("thin.jar", classPath);
    Files.writeString(release.resolve("App.class"), "code");
    String digest = ClassPath.of(app).digest();

    Files.writeString(release.resolve("App.class"), "edoc");

    assertThat(ClassPath.of(app).digest()).isNotEqualTo(digest);
  }

  @Test
  void aJarMayHaveAnEntryForItsOwnRoot() throws IOException {
    Path jar = folder.resolve("rooted.jar");
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new ZipEntry("./"));
      for (String name : List.of("a.b/c", "a/b")) {
        out.putNextEntry(new ZipEntry(name));
        Files.createFile(
            Files.createDirectories(folder.resolve("same/" + name).getParent())
                .resolve(name.substring(name.length() - 1)));
      }
    }

    assertThat(ClassPath.of(jar).digest()).isEqualTo(ClassPath.of(folder.resolve("same")).digest());
  }

  @Test
  void aBundleHoldsTheLibrariesAndFoldersThatManifestsName() throws IOException {
    Path app = jarNaming("thin.jar", "app.jar more/");
    digestOf("code", 0);
    Files.writeString(Files.createDirectory(folder.resolve("more")).resolve("App.class"), "code");
    Path bundle = folder.resolve("bundle");

    String digest = JarBundle.pack(app, bundle).digest();

    ClassPath unpacked = JarBundle.read(bundle, Files.createDirectory(folder.resolve("out")));
    assertThat(unpacked.entries()).hasSize(3);
    assertThat(unpacked.digest()).isEqualTo(digest).isEqualTo(ClassPath.of(app).digest());
  }

  @Test
  void ofTwoEntriesWithOneNameTheOneCountsThatJavaReads() throws IOException {
    Path twins = jarOf("twins.jar", "LICENSE", "one", "LICENSF", "another");
    String bytes = Files.readString(twins, ISO_8859_1);
    Files.writeString(twins, bytes.replace("LICENSF", "LICENSE"), ISO_8859_1);

    assertThat(ClassPath.of(twins).digest())
        .isEqualTo(ClassPath.of(jarOf("single.jar", "LICENSE", "another")).digest());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void aLibraryThatWasCutShortIsRefused(int length) throws IOException {
    Path library = jarOf("rules.jar", "Rules.class", "code");
    Files.write(library, Arrays.copyOf(Files.readAllBytes(library), length));
    Path app = jarNaming("thin.jar", "rules.jar");

    assertThatThrownBy(() -> JarBundle.pack(app, folder.resolve("bundle")))
        .hasMessageContaining("rules.jar is not a whole jar");
    assertThatThrownBy(() -> ApplicationJar.declarations(app, Map.of()))
        .hasMessageContaining("rules.jar is not a whole jar");
  }

  @Test
  void whatJavaPassesOverIsLeftOutAndWhatIsMissingIsNamed() throws IOException {
    Files.writeString(folder.resolve("app.properties"), "a=b");
    jarNaming("library.jar", "optional.jar");

    ClassPath found = ClassPath.of(jarNaming("thin.jar", "app.properties library.jar lib/*"));

    found.requireWhole();
    assertThat(found.entries()).hasSize(2);
    assertThat(found.missing()).containsExactly("lib/*");
  }

  @Test
  void librariesAreFoundBesideTheJarThatALinkLeadsTo() throws IOException {
    jarOf("rules.jar", "Rules.class", "code");
    Path app = jarNaming("thin.jar", "rules.jar");
    Path link = Files.createDirectory(folder.resolve("current")).resolve("app.jar");

    assertThat(ClassPath.of(Files.createSymbolicLink(link, app)).digest())
        .isEqualTo(ClassPath.of(app).digest());
  }

  @Test
  void aJarIsUnpackedUnderANameThatNoFileCouldHave() throws IOException {
    Path bundle = folder.resolve("bundle");
    var named = new Jar("no\0file.jar", JarBundle.pack(jarOf("a.jar", "A", "a"), bundle).digest());

    try (ApplicationJar unpacked = ApplicationJar.unpack(bundle, named)) {
      assertThat(unpacked.jar()).isEqualTo(named);
    }
  }

  private Path jarOf(String name, String... namesAndContents) throws IOException {
    Path jar = folder.resolve(name);
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (int i = 0; i < namesAndContents.length; i += 2) {
        out.putNextEntry(new ZipEntry(namesAndContents[i]));
        out.write(namesAndContents[i + 1].getBytes(UTF_8));
      }
    }
    return jar;
  }

  private Path jarNaming(String name, String classPath) throws IOException {
    Path jar = folder.resolve(name);
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new ZipEntry("META-INF/MANIFEST.MF"));
      out.write(("Class-Path: " + classPath + "\n").getBytes(UTF_8));
    }
    return jar;
  }

  private String digestOf(String code, long packedAtMillis) throws IOException {
    Path jar = folder.resolve("app.jar");
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      var entry = new ZipEntry("com/example/App.class");
      entry.setTime(packedAtMillis);
      out.putNextEntry(entry);
      out.write(code.getBytes(UTF_8));
    }
    return ClassPath.of(jar).digest();
  }
}
