package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment.Jar;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * An application's whole class path as one file, which is how a deploy carries and keeps it. It is
 * a zip with the Nth entry of the class path in {@code N.jar/}, if that is a jar, or as {@code N/}.
 */
public final class JarBundle {
  /** For the file, and for what it holds. */
  public static final long BYTES_MAX = 1L << 30;

  private static final int PIECE_BYTES = 1 << 16;
  private static final String HOLDS_JAR = ".jar";

  private JarBundle() {}

  /** Packs a jar and the libraries that its manifest names, and returns what it has packed. */
  public static Jar pack(Path jar, Path bundle) throws IOException {
    try (ApplicationJar copy = ApplicationJar.copyOf(jar)) {
      copy.packInto(bundle);
      return copy.jar();
    }
  }

  static void write(ClassPath code, Path bundle) throws IOException {
    code.requireWhole();
    try (var zip = new ZipOutputStream(Files.newOutputStream(bundle))) {
      for (int i = 0; i < code.entries().size(); i++) {
        Path path = code.entries().get(i).path();
        if (!code.entries().get(i).isCode()) {
          throw new IOException(
              "the jar's Class-Path names %s, the folder around it, which cannot be deployed"
                  .formatted(path));
        } else if (Files.isDirectory(path)) {
          zip.setLevel(Deflater.BEST_SPEED);
          zip.putNextEntry(new ZipEntry(i + "/"));
          for (Path file : ClassPath.filesIn(path)) {
            add(file, i + "/" + path.relativize(file), zip);
          }
        } else {
          zip.setLevel(Deflater.NO_COMPRESSION);
          // A node that runs with no locale cannot make a file whose name is not ASCII.
          String name = path.getFileName().toString().replaceAll("\\P{ASCII}", "_");
          add(path, i + HOLDS_JAR + "/" + name, zip);
        }
      }
    }
    if (Files.size(bundle) > BYTES_MAX) {
      throw tooLarge();
    }
  }

  /** Unpacks one into an empty folder. The caller must check the digest. */
  static ClassPath read(Path bundle, Path folder) throws IOException {
    long room = BYTES_MAX;
    try (var zip = new ZipFile(bundle.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Path place = folder.resolve(entry.getName()).normalize();
        if (!place.startsWith(folder)) {
          throw new IOException("the bundle has a file outside itself");
        }
        Files.createDirectories(entry.isDirectory() ? place : place.getParent());
        if (!entry.isDirectory()) {
          room -= copy(zip.getInputStream(entry), place, room);
        }
      }
    } catch (IllegalArgumentException badName) {
      throw new IOException("the bundle is damaged", badName);
    }
    var entries = new ArrayList<ClassPath.Entry>();
    while (true) {
      Path asFolder = folder.resolve(Integer.toString(entries.size()));
      Path asJar = folder.resolve(entries.size() + HOLDS_JAR);
      if (Files.isDirectory(asFolder)) {
        entries.add(new ClassPath.Entry(asFolder, true));
      } else if (Files.isDirectory(asJar) && ClassPath.filesIn(asJar).size() == 1) {
        entries.add(new ClassPath.Entry(ClassPath.filesIn(asJar).getFirst(), true));
      } else {
        return new ClassPath(entries);
      }
    }
  }

  private static void add(Path file, String name, ZipOutputStream zip) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    Files.copy(file, zip);
    zip.closeEntry();
  }

  private static long copy(InputStream contents, Path place, long room) throws IOException {
    try (contents;
        OutputStream out = Files.newOutputStream(place)) {
      long copied = 0;
      for (byte[] piece = contents.readNBytes(PIECE_BYTES);
          piece.length > 0;
          piece = contents.readNBytes(PIECE_BYTES)) {
        copied += piece.length;
        if (copied > room) {
          throw tooLarge();
        }
        out.write(piece);
      }
      return copied;
    }
  }

  private static IOException tooLarge() {
    return new IOException("a deployed jar and its libraries may take 1 GiB at most");
  }
}
