package dev.holdfast.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Marker;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** What every kind of bucket must do. */
abstract class BucketContract {
  private static final byte[] DIGITS = "0123456789".getBytes(UTF_8);

  /** Returns an empty one. */
  abstract Bucket bucket() throws Exception;

  @Test
  void aFileIsReadInRangesAndReplacedWhole() throws Exception {
    Bucket bucket = bucket();
    bucket.put("a/b/c", new byte[100]);
    bucket.put("a/b/c", DIGITS);

    assertThat(bucket.get("a/b/c", 2, 3)).asString().isEqualTo("234");
    assertThat(bucket.get("a/b/c", 8, 1 << 28)).asString().isEqualTo("89");
    assertThat(bucket.get("a/b/c", 50, 5)).isEmpty();
    assertThat(bucket.get("a/b/d", 0, 5)).isNull();
  }

  @Test
  void theFirstClusterToMarkItKeepsIt() throws Exception {
    Bucket bucket = bucket();
    var first = new Marker(Marker.LAYOUT, "one", 4, -1);

    assertThat(first.settleIn(bucket)).isEqualTo(first);
    bucket.putIfAbsent(Marker.NAME, DIGITS);
    assertThat(new Marker(Marker.LAYOUT, "one", 4, 2).settleIn(bucket)).isEqualTo(first);
    assertThatThrownBy(() -> new Marker(Marker.LAYOUT, "two", 4, 3).settleIn(bucket))
        .hasMessageContaining("another cluster, one");
  }

  @Test
  void namesAreListedInOrderPageByPageAndDeleted() throws Exception {
    Bucket bucket = bucket();
    var names = new TreeSet<String>();
    for (int i = 0; i < Bucket.PAGE + 20; i++) {
      names.add("bases/%d/%04d".formatted(i % 12, i));
    }
    for (String name : names) {
      bucket.put(name, DIGITS);
    }
    bucket.put("bases-other/x", DIGITS);

    assertThat(bucket.list("bases", "")).hasSize(Bucket.PAGE);
    assertThat(bucket.listBetween("bases", "", "c")).containsExactlyElementsOf(names);
    assertThat(bucket.listBetween("bases", "bases/1/05", "bases/11/01"))
        .containsExactlyElementsOf(names.subSet("bases/1/05", "bases/11/01"));
    assertThat(bucket.folders("")).containsExactlyInAnyOrder("bases", "bases-other");
    assertThat(bucket.folders("bases")).hasSize(12);
    assertThat(bucket.list("log", "")).isEmpty();
    bucket.delete(List.of(names.first(), "bases/0/none"));
    assertThat(bucket.list("bases", "")).startsWith(names.higher(names.first()));
  }
}
