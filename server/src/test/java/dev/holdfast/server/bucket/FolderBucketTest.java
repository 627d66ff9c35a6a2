package dev.holdfast.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Marker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FolderBucketTest extends BucketContract {
  @TempDir Path folder;

  @Override
  Bucket bucket() {
    return new Location.Folder(folder).open("cluster");
  }

  @Test
  void aFolderThatIsGoneIsNeitherMadeNorTakenForEmpty() {
    Bucket gone = new Location.Folder(folder.resolve("unmounted")).open("cluster");

    assertThatThrownBy(() -> gone.put("a", new byte[1])).hasMessageContaining("no folder");
    assertThatThrownBy(() -> gone.get("a", 0, 1)).hasMessageContaining("no folder");
    assertThatThrownBy(() -> gone.list("log", "")).hasMessageContaining("no folder");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aBareMountPointIsNeitherWrittenToNorTakenForAnEmptiedPlace() throws IOException {
    Path share = Files.createDirectory(folder.resolve("share"));
    Path bare = Files.createDirectory(folder.resolve("bare"));
    Path mount = Files.createSymbolicLink(folder.resolve("mount"), share);
    Bucket place = new Location.Folder(mount).open("cluster");
    var marker = new Marker(Marker.LAYOUT, "cluster", 1, 7);
    marker.settleIn(place);

    Files.delete(mount);
    Files.createSymbolicLink(mount, bare);
    assertThatThrownBy(() -> place.put("log/a", new byte[1])).hasMessageContaining("Mount that");
    assertThatThrownBy(() -> place.list("log", "")).hasMessageContaining("Mount that");
    assertThatThrownBy(() -> marker.settleIn(place)).hasMessageContaining("Mount that");
    assertThat(bare).isEmptyDirectory();

    Files.delete(mount);
    Files.createSymbolicLink(mount, share);
    Files.delete(share.resolve("cluster").resolve(Marker.NAME));
    Files.delete(share.resolve("cluster"));
    assertThat(marker.settleIn(place)).isEqualTo(marker);
  }

  @Test
  void norIsItAfterARestartUntilAnOperatorMakesTheClustersFolder() throws IOException {
    Path mount =
        Files.createSymbolicLink(
            folder.resolve("mount"), Files.createDirectory(folder.resolve("share")));
    Path bare = Files.createDirectory(folder.resolve("bare"));
    var marker = new Marker(Marker.LAYOUT, "cluster", 1, 7);
    marker.settleIn(ofANode(mount));
    Files.delete(mount);
    Files.createSymbolicLink(mount, bare);

    assertThatThrownBy(() -> marker.settleIn(ofANode(mount)))
        .hasMessageContaining("make the folder " + mount.resolve("cluster"));
    assertThat(bare).isEmptyDirectory();
    Files.createDirectory(mount.resolve("cluster"));
    assertThat(marker.settleIn(ofANode(mount))).isEqualTo(marker);
    assertThat(marker.settleIn(ofANode(Files.createDirectory(folder.resolve("other")))))
        .isEqualTo(marker);
  }

  @Test
  void aNodeThatHasSeenNoBackupIsSureOfNoEmptyFolderButTheClustersOwn() throws IOException {
    Path place = Files.createDirectory(folder.resolve("place"));
    assertThat(ofANode(place).mayBeAStandIn()).isTrue();
    Files.createDirectory(place.resolve("cluster"));
    assertThat(ofANode(place).mayBeAStandIn()).isFalse();

    new Marker(Marker.LAYOUT, "cluster", 1, 7).settleIn(ofANode(place));
    assertThat(ofANode(Files.createDirectory(folder.resolve("moved"))).mayBeAStandIn()).isFalse();
  }

  @Test
  void aRebuiltClusterBeginsOnlyBesideItsFormerFolder() throws IOException {
    Path share = Files.createDirectory(folder.resolve("share"));
    Path mount = Files.createSymbolicLink(folder.resolve("mount"), share);
    new Marker(Marker.LAYOUT, "cluster", 1, 7).settleIn(ofANode(mount));
    Path other = Files.createDirectory(folder.resolve("other"));
    Files.delete(mount);
    Files.createSymbolicLink(mount, other);
    OpenBucket rebuilt = new Location.Folder(mount).open("rebuilt");
    rebuilt.rememberIn(folder);
    var marker = new Marker(Marker.LAYOUT, "rebuilt", 1, 9);

    assertThatThrownBy(() -> marker.settleIn(rebuilt)).hasMessageContaining("Mount that");
    // A share may have another device after a reboot.
    Files.move(share.resolve("cluster"), other.resolve("cluster"));
    assertThat(marker.settleIn(rebuilt)).isEqualTo(marker);
  }

  @Test
  void anotherFolderGetsNothingButAMarkerUntilItIsAdopted() throws IOException {
    Path mount =
        Files.createSymbolicLink(
            folder.resolve("mount"), Files.createDirectory(folder.resolve("share")));
    Path prepared = Files.createDirectories(folder.resolve("volume/cluster"));
    Bucket place = ofANode(mount);
    new Marker(Marker.LAYOUT, "cluster", 1, 7).settleIn(place);
    Files.delete(mount);
    Files.createSymbolicLink(mount, folder.resolve("volume"));

    assertThatThrownBy(() -> place.put("log/a", new byte[1])).isInstanceOf(IOException.class);
    assertThat(prepared).isEmptyDirectory();
    new Marker(Marker.LAYOUT, "cluster", 1, 9).settleIn(place);
    place.put("log/a", new byte[1]);
    assertThat(place.isAnotherInUse()).isFalse();

    Files.createDirectory(folder.resolve("share/cluster/log"));
    Files.delete(mount);
    Files.createSymbolicLink(mount, folder.resolve("share"));
    assertThat(Marker.of(place).orElseThrow().id()).isEqualTo(7);
    assertThat(place.isAnotherInUse()).isTrue();
    assertThatThrownBy(() -> place.put("log/b", new byte[1])).isInstanceOf(IOException.class);
  }

  private Bucket ofANode(Path place) {
    OpenBucket opened = new Location.Folder(place).open("cluster");
    opened.rememberIn(folder);
    return opened;
  }

  @Test
  void aFolderThatCannotBeLookedAtIsNotLeftOutOfAListing() throws IOException {
    Path run = Files.createDirectories(folder.resolve("cluster/log")).resolve("run");
    Files.createSymbolicLink(run, run);

    assertThatThrownBy(() -> bucket().folders("log")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> bucket().list("log", "")).isInstanceOf(IOException.class);
  }

  @Test
  void whatACrashLeftIsNotListedAndGoesWithItsFolder() throws IOException {
    bucket().put("log/run/1/a", new byte[1]);
    Files.write(folder.resolve("cluster/log/run/1/b.draft"), new byte[1]);

    assertThat(bucket().list("log", "")).containsExactly("log/run/1/a");
    bucket().delete(List.of("log/run/1/a"));
    assertThat(folder.resolve("cluster")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "s3://shop, s3://shop",
    "s3://shop/, s3://shop",
    "s3://shop/a/b/, s3://shop/a/b",
    "/a/../b, /b"
  })
  void aLocationHasOneSpelling(String given, String spelled) {
    assertThat(Location.parse(given)).hasToString(spelled);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "s3://", "s3://UPPER/x", "https://example.com/x", "gs://shop"})
  void whatIsNoLocationIsRefused(String given) {
    assertThatThrownBy(() -> Location.parse(given)).hasMessageContaining("s3://BUCKET/PREFIX");
  }
}
