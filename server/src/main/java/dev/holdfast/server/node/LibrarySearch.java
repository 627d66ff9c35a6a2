package dev.holdfast.server.node;

import dev.holdfast.server.node.ClassPath.Entry;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringTokenizer;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.ZipException;

/** Follows the {@code Class-Path} of manifests, as {@code java -jar} does. */
final class LibrarySearch {
  /** The class loader takes these literally in a {@code Class-Path}, but a URI must escape them. */
  private static final Pattern UNSAFE_IN_URI = Pattern.compile("[\\[\\]{}<>^|`\"?\\\\]");

  private static final byte[] ZIP_SIGNATURE = {'P', 'K', 3, 4};

  private final Map<Path, Entry> found = new LinkedHashMap<>();
  private final List<String> damage = new ArrayList<>();
  private final List<String> missing = new ArrayList<>();

  private LibrarySearch() {}

  static ClassPath from(Path application) throws IOException {
    var search = new LibrarySearch();
    search.add(new Entry(application, true));
    return new ClassPath(List.copyOf(search.found.values()), search.damage, search.missing);
  }

  private void add(Entry entry) throws IOException {
    Path jar = entry.path();
    boolean isOwn = found.isEmpty();
    if (found.putIfAbsent(jar.toRealPath(), entry) != null || Files.isDirectory(jar)) {
      return;
    }
    for (var names = new StringTokenizer(classPathOf(jar)); names.hasMoreTokens(); ) {
      String name = names.nextToken();
      Path beside = locate(name, jar).isPresent() || !isOwn ? jar : jar.toRealPath();
      Path library = locate(name, beside).orElse(null);
      if (library == null) {
        // Libraries often name optional ones.
        if (isOwn) {
          missing.add(name);
        }
      } else if (Files.isDirectory(library) || isJar(library)) {
        add(new Entry(library, !beside.normalize().startsWith(library)));
      }
    }
  }

  private static String classPathOf(Path jar) throws IOException {
    try (var file = new JarFile(jar.toFile())) {
      Manifest manifest = file.getManifest();
      return manifest == null
          ? ""
          : Objects.toString(manifest.getMainAttributes().getValue("Class-Path"), "");
    } catch (ZipException e) {
      throw new IOException(notWhole(jar, e), e);
    }
  }

  private static Optional<Path> locate(String name, Path jar) {
    String escaped =
        UNSAFE_IN_URI
            .matcher(name)
            .replaceAll(unsafe -> "%%%02X".formatted((int) unsafe.group().charAt(0)));
    try {
      URI address = jar.toUri().resolve(escaped);
      return Optional.of(Path.of(address))
          .filter(address.toString().endsWith("/") ? Files::isDirectory : Files::isRegularFile);
    } catch (IllegalArgumentException | FileSystemNotFoundException _) {
      return Optional.empty(); // It is not the address of a local file.
    }
  }

  /** Manifests also name files of settings, by a mistake that does no harm. */
  private boolean isJar(Path file) throws IOException {
    try (var _ = new JarFile(file.toFile())) {
      return true;
    } catch (IOException e) {
      if (file.toString().endsWith(".jar") || beginsAsZip(file)) {
        damage.add(notWhole(file, e));
      }
      return false;
    }
  }

  private static boolean beginsAsZip(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      return false;
    }
    try (InputStream in = Files.newInputStream(file)) {
      return Arrays.equals(in.readNBytes(ZIP_SIGNATURE.length), ZIP_SIGNATURE);
    }
  }

  private static String notWhole(Path jar, IOException why) {
    return jar + " is not a whole jar: " + why.getMessage();
  }
}
