package dev.holdfast.server.node;

import dev.holdfast.replication.wire.Encoder;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** The jars and folders that make up an application, in the order in which they are searched. */
record ClassPath(List<Entry> entries) {
  /** The class loader takes these literally in a {@code Class-Path}, but a URI must escape them. */
  private static final Pattern UNSAFE_IN_URI = Pattern.compile("[\\[\\]{}<>^|`\"?\\\\]");

  /**
   * A jar or a folder.
   *
   * @param isCode false for a folder around the jar, which may hold anything, even a node's data
   */
  record Entry(Path path, boolean isCode) {}

  /** Returns a jar or a folder, with the libraries that manifests add to it. */
  static ClassPath of(Path application) throws IOException {
    if (!Files.exists(application)) {
      throw new IOException("the application " + application + " does not exist");
    }
    var found = new LinkedHashMap<Path, Entry>();
    addWithLibraries(new Entry(application.toAbsolutePath(), true), found);
    return new ClassPath(List.copyOf(found.values()));
  }

  /**
   * Returns a digest of the names and contents of the files. Dates and locations are left out, so
   * that the same code has the same digest wherever it was packed or installed.
   */
  String digest() throws IOException {
    var out = new DigestOutputStream(OutputStream.nullOutputStream(), sha256());
    for (Entry entry : entries) {
      if (!Files.isDirectory(entry.path)) {
        writeJar(entry.path, out);
      } else if (entry.isCode) {
        writeFolder(entry.path, out);
      }
    }
    return HexFormat.of().formatHex(out.getMessageDigest().digest());
  }

  /** Copies the code into a folder, and returns the class path of that copy. */
  ClassPath copyTo(Path folder) throws IOException {
    var copies = new ArrayList<Entry>();
    for (Entry entry : entries) {
      Path place = folder.resolve(Integer.toString(copies.size()));
      copies.add(entry.isCode ? new Entry(copy(entry.path, place), true) : entry);
    }
    return new ClassPath(copies);
  }

  List<URL> urls() throws IOException {
    var urls = new ArrayList<URL>();
    for (Entry entry : entries) {
      urls.add(entry.path.normalize().toUri().toURL());
    }
    return urls;
  }

  private static Path copy(Path original, Path place) throws IOException {
    Files.createDirectory(place);
    if (!Files.isDirectory(original)) {
      return Files.copy(original, place.resolve(original.getFileName()));
    }
    for (Path file : filesIn(original)) {
      Path copy = place.resolve(original.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
    return place;
  }

  private static void addWithLibraries(Entry entry, Map<Path, Entry> found) throws IOException {
    Path path = entry.path;
    if (found.putIfAbsent(path.toRealPath(), entry) == null && !Files.isDirectory(path)) {
      for (Path library : librariesOf(path)) {
        addWithLibraries(new Entry(library, !path.normalize().startsWith(library)), found);
      }
    }
  }

  /** Like the class loader, this passes over an entry that names neither a jar nor a folder. */
  private static List<Path> librariesOf(Path jar) throws IOException {
    String classPath;
    try (var file = new JarFile(jar.toFile())) {
      Manifest manifest = file.getManifest();
      classPath = manifest == null ? null : manifest.getMainAttributes().getValue("Class-Path");
    } catch (ZipException e) {
      throw new IOException(jar + " is not a whole jar: " + e.getMessage(), e);
    }
    var libraries = new ArrayList<Path>();
    for (var entries = new StringTokenizer(Objects.toString(classPath, ""));
        entries.hasMoreTokens(); ) {
      String entry =
          UNSAFE_IN_URI
              .matcher(entries.nextToken())
              .replaceAll(unsafe -> "%%%02X".formatted((int) unsafe.group().charAt(0)));
      try {
        URI address = jar.toUri().resolve(entry);
        Path library = Path.of(address);
        if (address.toString().endsWith("/") ? Files.isDirectory(library) : isJar(library)) {
          libraries.add(library);
        }
      } catch (IllegalArgumentException | FileSystemNotFoundException _) {
        // It is not the address of a local file.
      }
    }
    return libraries;
  }

  private static boolean isJar(Path file) {
    try (var _ = new JarFile(file.toFile())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** The files go in the order of a folder's. */
  private static void writeJar(Path jar, OutputStream out) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      Comparator<ZipEntry> order =
          Comparator.comparing(it -> it.getName().split("/", -1), Arrays::compare);
      for (ZipEntry file : zip.stream().filter(it -> !it.isDirectory()).sorted(order).toList()) {
        out.write(new Encoder().text(file.getName()).number(file.getSize()).toBytes());
        try (var in = new CheckedInputStream(zip.getInputStream(file), new CRC32())) {
          in.transferTo(out);
          if (in.getChecksum().getValue() != file.getCrc()) {
            throw new ZipException(file.getName() + " fails its checksum");
          }
        }
      }
    } catch (ZipException | EOFException e) {
      throw new IOException(jar.getFileName() + " is damaged: " + e.getMessage(), e);
    }
  }

  private static void writeFolder(Path root, OutputStream out) throws IOException {
    for (Path file : filesIn(root)) {
      out.write(
          new Encoder().text(root.relativize(file).toString()).number(Files.size(file)).toBytes());
      Files.copy(file, out);
    }
  }

  /** Like the class loader, this follows symbolic links, but not one to an enclosing folder. */
  static List<Path> filesIn(Path folder) throws IOException {
    return filesIn(folder, new HashSet<>());
  }

  private static List<Path> filesIn(Path folder, Set<Path> enclosing) throws IOException {
    Path real = folder.toRealPath();
    var files = new ArrayList<Path>();
    if (enclosing.add(real)) {
      try (Stream<Path> paths = Files.list(folder)) {
        for (Path path : paths.sorted().toList()) {
          if (Files.isDirectory(path)) {
            files.addAll(filesIn(path, enclosing));
          } else if (Files.isRegularFile(path)) {
            files.add(path);
          }
        }
      }
      enclosing.remove(real);
    }
    return files;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
