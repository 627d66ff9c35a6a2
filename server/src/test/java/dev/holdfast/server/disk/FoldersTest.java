package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.folder.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  private static final int NOBODY = 65534;

  @TempDir Path folder;

  @Test
  void otherUsersCannotEnterANewDataFolder() throws IOException {
    Run.inspect(folder.resolve("data"));

    assertThat(modeOf(folder.resolve("data"))).isEqualTo("rwx------");
  }

  @Test
  void otherUsersAreShutOutOfTheLogAndTheStoreOfAnOldDataFolder() throws IOException {
    Run.inspect(folder);
    List<Path> parts = List.of(folder.resolve("wal"), folder.resolve("store"));
    for (Path part : parts) {
      Files.setPosixFilePermissions(part, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    Run.inspect(folder);

    assertThat(parts).allSatisfy(part -> assertThat(modeOf(part)).isEqualTo("rwx------"));
  }

  @Test
  void aRunFolderThatAnybodyCanSwapIsRefused() throws IOException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatThrownBy(() -> MappedMarkFile.open(folder.resolve("run"), Run.CLUSTER, Run.DISK))
        .hasMessageContaining("another user can change " + folder);
  }

  @Test
  void soIsOneThatItsGroupCanChangeOrSwap() throws IOException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwx---"));

    for (Path run : List.of(folder, folder.resolve("run"))) {
      assertThatThrownBy(() -> MappedMarkFile.open(run, Run.CLUSTER, Run.DISK))
          .hasMessageContaining("another user can change " + folder);
    }
  }

  @Test
  void aNewRunFolderItsParentsAndItsFilesArePrivateWhateverTheUmask() throws IOException {
    Path mark = RunFolder.open(folder.resolve("cluster/n1")).file("mark");

    assertThat(modeOf(mark)).isEqualTo("rw-------");
    assertThat(modeOf(folder.resolve("cluster/n1"))).isEqualTo("rwx------");
    assertThat(modeOf(folder.resolve("cluster"))).isEqualTo("rwx------");
  }

  @Test
  void anotherUsersRunFolderIsRefused() throws IOException {
    assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a file away");
    Files.setAttribute(folder, "unix:uid", NOBODY);

    assertThatThrownBy(() -> MappedMarkFile.open(folder, Run.CLUSTER, Run.DISK))
        .hasMessageContaining("another user can change " + folder);
  }

  @Test
  void aLinkInTheRunFolderIsNotFollowed() throws IOException {
    Path run = folder.resolve("run");
    MappedMarkFile.open(run, Run.CLUSTER, Run.DISK);
    Path mark = Folders.list(run).getFirst();
    Path precious = Files.writeString(folder.resolve("precious"), "untouched");
    Files.delete(mark);
    Files.createSymbolicLink(mark, precious);

    assertThatThrownBy(() -> MappedMarkFile.open(run, Run.CLUSTER, Run.DISK))
        .hasMessageContaining("is a link");
    assertThat(precious).hasContent("untouched");
  }

  @Test
  void filesThatAreReplacedAtOnceDoNotMix() throws Exception {
    try (var threads = Executors.newFixedThreadPool(2)) {
      for (var done : threads.invokeAll(List.of(rewrite("settings"), rewrite("schemas")))) {
        done.get();
      }
    }
  }

  private Callable<String> rewrite(String name) {
    return () -> {
      var file = new CheckedFile(folder, name);
      for (int i = 0; i < 50; i++) {
        byte[] body = Damage.noise(name.hashCode() + i, 100);
        file.write(body);
        assertThat(file.read()).contains(body);
      }
      return name;
    };
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
