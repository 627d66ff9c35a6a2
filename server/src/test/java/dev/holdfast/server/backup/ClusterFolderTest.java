package dev.holdfast.server.backup;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFolderTest {
  private static final String OLD = "0123456789abcdef";
  private static final String NEW = "fedcba9876543210";

  @TempDir Path place;

  @Test
  void aPlaceStandsForItsOnlyClusterUnderAnyName() throws IOException {
    mark(place.resolve("monday"), OLD);

    assertThat(clusterAt(place, "")).isEqualTo(OLD);
    assertThat(clusterAt(place.resolve("monday"), "")).isEqualTo(OLD);
  }

  @Test
  void aClusterIsNotTakenForTheOneThatWasBegunWithinItsFolder() throws IOException {
    Path outer = place.resolve(OLD);
    mark(outer, OLD);
    mark(outer.resolve(NEW), NEW);

    for (Path named : new Path[] {place, outer}) {
      assertThatIOException()
          .isThrownBy(() -> clusterAt(named, ""))
          .withMessageContainingAll("several", outer + "/this-cluster", outer + "/" + NEW);
    }
    assertThat(clusterAt(outer.resolve("this-cluster"), "")).isEqualTo(OLD);
    assertThat(clusterAt(outer.resolve(NEW), "")).isEqualTo(NEW);
    assertThat(clusterAt(outer, NEW + "@1")).isEqualTo(NEW);
    Location chosen =
        ClusterFolder.find(new Location.Folder(outer), OLD + "@1", Location::open).name();
    assertThat(clusterAt(Path.of(chosen.toString()), "")).isEqualTo(OLD);
  }

  @Test
  void norForOneThatHasLostItsMarker() throws IOException {
    mark(place.resolve(OLD), OLD);
    Files.createDirectories(place.resolve(NEW).resolve("log"));

    assertThatIOException().isThrownBy(() -> clusterAt(place, "")).withMessageContaining(NEW);
  }

  @Test
  void aStrangersFolderIsPassedOverButNotAClustersThatMayNotBeEntered() throws IOException {
    mark(place.resolve(OLD), OLD);
    Files.createDirectory(place.resolve("lost+found"));
    var location = new Location.Folder(place);

    assertThat(ClusterFolder.find(location, "", it -> denying("lost+found", it)).marker().cluster())
        .isEqualTo(OLD);
    mark(place.resolve(NEW), NEW);
    assertThatIOException()
        .isThrownBy(() -> ClusterFolder.find(location, "", it -> denying(NEW, it)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "layout 1\r\ncluster c\r\nshards 4\r\nid 00000000000000ff\r\n",
        "layout 1\ncluster c\nshards 4\nid 00000000000000ff",
        "\uFEFFlayout 1 \n\ncluster\tc\n  id 00000000000000FF\nshards  4\n\n"
      })
  void aMarkerThatWasTypedReadsLikeOneThatNodesWrote(String text) throws IOException {
    Files.writeString(place.resolve(Marker.NAME), text);

    assertThat(Marker.of(new Location.Folder(place).open())).contains(new Marker(1, "c", 4, 255));
  }

  @Test
  void orTheErrorSaysWhatIsWrongWithIt() throws IOException {
    String text = "layout 1\ncluster c\nshards four\nid 00000000000000ff\n";

    Files.writeString(place.resolve(Marker.NAME), text);
    assertThatIOException().isThrownBy(() -> clusterAt(place, "")).withMessageContaining("shards");
    Files.writeString(place.resolve(Marker.NAME), text, UTF_16);
    assertThatIOException().isThrownBy(() -> clusterAt(place, "")).withMessageContaining("UTF-8");
  }

  private static void mark(Path folder, String cluster) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(
        folder.resolve(Marker.NAME),
        "layout 1\ncluster %s\nshards 4\nid %s\n".formatted(cluster, OLD));
  }

  private static String clusterAt(Path named, String backupId) throws IOException {
    try (var history = History.open(new Location.Folder(named), backupId)) {
      return history.archive().marker().cluster();
    }
  }

  /** Tests may run as root, whom no folder's mode keeps out. */
  private static OpenBucket denying(String folder, Location location) {
    OpenBucket bucket = location.open();
    return (OpenBucket)
        Proxy.newProxyInstance(
            OpenBucket.class.getClassLoader(),
            new Class<?>[] {OpenBucket.class},
            (_, method, arguments) -> {
              if (arguments != null && arguments[0].toString().startsWith(folder)) {
                throw new AccessDeniedException(folder);
              }
              try {
                return method.invoke(bucket, arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            });
  }
}
