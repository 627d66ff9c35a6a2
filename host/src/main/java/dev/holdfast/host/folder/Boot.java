package dev.holdfast.host.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** What lasts until this machine reboots, and no longer. The marks of D2 and D6 rest on it. */
public final class Boot {
  private Boot() {}

  /** Where the system does not say which boot this is, every start counts as a reboot. */
  public static String id() {
    try {
      Path linux = Path.of("/proc/sys/kernel/random/boot_id");
      String id = Files.exists(linux) ? Files.readString(linux) : idOnMacOs();
      return id.isBlank() ? UUID.randomUUID().toString() : id;
    } catch (IOException unknown) {
      return UUID.randomUUID().toString();
    }
  }

  /**
   * The same for every process on this running kernel. A host name would not do: each container has
   * its own, and cloned machines often have the same.
   */
  public static String machineName() {
    return "boot-%08x".formatted(id().strip().hashCode());
  }

  /** A folder in memory, which does not depend on the environment that a process starts from. */
  public static Path defaultRunFolder() {
    Path memory = Path.of("/dev/shm");
    Path parent = Files.isWritable(memory) ? memory : Path.of("/tmp");
    return parent.resolve("holdfast-" + System.getProperty("user.name"));
  }

  /** A mark inside the data folder would travel with an old copy, and vouch for it. */
  public static void checkRunFolder(Path runFolder, Path data) {
    if (runFolder.toAbsolutePath().normalize().startsWith(data.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException("the run folder must lie outside the data folder " + data);
    }
  }

  private static String idOnMacOs() throws IOException {
    var sysctl = new ProcessBuilder("/usr/sbin/sysctl", "-n", "kern.bootsessionuuid").start();
    try (var out = sysctl.getInputStream()) {
      return new String(out.readAllBytes(), UTF_8);
    }
  }
}
