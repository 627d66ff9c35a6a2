package dev.holdfast.server.node;

import dev.holdfast.replication.wire.Encoder;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URL;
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
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * The jars and folders that make up an application, in the order in which they are searched.
 *
 * @param damage what is wrong with each library that is left out, since it is no whole jar
 * @param missing what the application's own manifest names, and does not exist
 */
record ClassPath(List<Entry> entries, List<String> damage, List<String> missing) {
  /**
   * A jar or a folder.
   *
   * @param isCode false for a folder around the jar, which may hold anything, even a node's data
   */
  record Entry(Path path, boolean isCode) {}

  ClassPath(List<Entry> entries) {
    this(entries, List.of(), List.of());
  }

  /** Returns a jar or a folder, with the libraries that manifests add to it. */
  static ClassPath of(Path application) throws IOException {
    if (!Files.exists(application)) {
      throw new IOException("the application " + application + " does not exist");
    }
    return LibrarySearch.from(application.toAbsolutePath());
  }

  /** The class loader would pass over such a library, and each use of it would then fail. */
  void requireWhole() throws IOException {
    if (!damage.isEmpty()) {
      throw new IOException(String.join("\n", damage));
    }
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
    return new ClassPath(copies, damage, missing);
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

  /** The files go in the order of a folder's. */
  private static void writeJar(Path jar, OutputStream out) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      Comparator<ZipEntry> order =
          Comparator.comparing(it -> it.getName().split("/", -1), Arrays::compare);
      for (ZipEntry file : zip.stream().filter(it -> !it.isDirectory()).sorted(order).toList()) {
        // Of two entries with one name, the class loader finds one. A digest is stored, and has
        // always counted both if they are alike.
        ZipEntry found = zip.getEntry(file.getName());
        if (found.getCrc() != file.getCrc()) {
          continue;
        }
        out.write(new Encoder().text(file.getName()).number(file.getSize()).toBytes());
        try (var in = new CheckedInputStream(zip.getInputStream(found), new CRC32())) {
          in.transferTo(out);
          if (in.getChecksum().getValue() != found.getCrc()) {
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
