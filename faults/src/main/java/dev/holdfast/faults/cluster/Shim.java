package dev.holdfast.faults.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Controls {@code shim.c}, a library that is preloaded into each process. It stands between the
 * process and the system, so the program under test is the shipped one, unchanged.
 */
public final class Shim implements AutoCloseable {
  /** The states of a disk, in the order of the C enum. */
  public enum Disk {
    HEALTHY,
    STALLED,
    FAILING,
    FULL
  }

  private static final int CLOCK_OFFSET = 0;
  private static final int DISK = 8;
  private static final int FAILED_SYNCS = 16;
  private static final int CONTROL_BYTES = 24;

  private final Path folder;
  private final List<Member> members;
  private final Map<Member, ByteBuffer> controls = new ConcurrentHashMap<>();
  private final Switchboard switchboard;

  /** Builds the library, and has each member load it from its next start on. */
  Shim(Path folder, List<Member> members) {
    this.folder = folder;
    this.members = members;
    try {
      Path library = build(Files.createDirectories(folder));
      switchboard = new Switchboard(members::get, this::listenerOn);
      for (int id = 0; id < members.size(); id++) {
        Member member = members.get(id);
        controls.put(member, map(folder.resolve("control-" + id)));
        member.setEnvironment(
            Map.of(
                "LD_PRELOAD", library.toString(),
                "SHIM_FOLDER", folder.toString(),
                "SHIM_ID", Integer.toString(id),
                "SHIM_DATA", member.data().toRealPath().toString(),
                "SHIM_SWITCHBOARD", Integer.toString(switchboard.port())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether this is Linux with a C compiler. */
  public static boolean isAvailable() {
    return System.getProperty("os.name").equals("Linux") && Shell.succeeds("command -v cc");
  }

  public Switchboard switchboard() {
    return switchboard;
  }

  public void setClock(Member member, Duration offset) {
    control(member).putLong(CLOCK_OFFSET, offset.toSeconds());
  }

  public void setDisk(Member member, Disk state) {
    control(member).putLong(DISK, state.ordinal());
  }

  public long failedSyncs(Member member) {
    return control(member).getLong(FAILED_SYNCS);
  }

  @Override
  public void close() {
    switchboard.close();
  }

  private ByteBuffer control(Member member) {
    return requireNonNull(controls.get(member));
  }

  private Member listenerOn(int port) {
    try {
      String control = Files.readSymbolicLink(folder.resolve("port-" + port)).toString();
      return members.get(Integer.parseInt(control.substring("control-".length())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path build(Path folder) throws IOException {
    Path source = folder.resolve("shim.c");
    Path library = folder.resolve("shim.so");
    try (InputStream text = requireNonNull(Shim.class.getResourceAsStream("shim.c"))) {
      Files.copy(text, source);
    }
    if (!Shell.succeeds(
        "cc -O2 -shared -fPIC -o \"$1\" \"$2\" -ldl", library.toString(), source.toString())) {
      throw new IOException("cc could not build " + source);
    }
    return library;
  }

  private static ByteBuffer map(Path file) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return channel
          .map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_BYTES)
          .order(ByteOrder.nativeOrder());
    }
  }
}
