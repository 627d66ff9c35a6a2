package dev.holdfast.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** Stores that answer oddly, or want more than Amazon's does. */
@Timeout(300)
class S3BucketTest {
  private static final String NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nx-amz-request-id: 1",
        "HTTP/1.1 200 OK\r\n\r\n",
        "HTTP/1.1 200 OK\r\n\r\n<html><body>Please sign in</body></html>",
        "HTTP/1.1 200 OK\r\n\r\n"
            + "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void whatIsNoWholeListingIsNotTakenForAnEmptyOne(String answer) throws IOException {
    try (var store = new FakeStore(it -> it.write(answer));
        var bucket = bucketAt(store)) {
      assertThatIOException().isThrownBy(() -> bucket.list("log", ""));
      assertThatIOException().isThrownBy(() -> bucket.folders("log"));
    }
  }

  @Test
  void anAnswerThatEndsInItsHeadIsNotTakenForAnEmptyFile() throws IOException {
    try (var store = new FakeStore(it -> it.write("HTTP/1.1 206 Partial\r\nx-amz-request-id: 1"));
        var bucket = bucketAt(store)) {
      assertThatIOException().isThrownBy(() -> bucket.get("a", 0, 10));
    }
  }

  @Test
  void aListingGoesOnAfterAPageThatIsShortOrEmpty() throws IOException {
    String first =
        "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>";
    String last = "<IsTruncated>false</IsTruncated><Contents><Key>log/a</Key></Contents>";
    try (var store =
            new FakeStore(it ->
                it.answer(
                    200,
                    "<ListBucketResult>%s</ListBucketResult>"
                        .formatted(it.head().contains("token=t") ? last : first)));
        var bucket = bucketAt(store)) {
      assertThat(bucket.list("log", "")).containsExactly("log/a");
    }
  }

  @Test
  void putsAndDeletionsHaveAnMd5AndAPlainBody() throws IOException {
    try (var store = new FakeStore(it -> it.answer(200, "<DeleteResult/>"));
        var bucket = bucketAt(store)) {
      bucket.put("a", new byte[3]);
      bucket.putIfAbsent("a", new byte[3]);
      bucket.delete(List.of("a"));

      assertThat(store.heads)
          .hasSize(3)
          .allMatch(it -> it.contains("\ncontent-md5: "))
          .noneMatch(it -> it.contains("aws-chunked"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreWithoutConditionsGetsAPlainPutUnlessItHasTheFile(boolean hasIt) throws IOException {
    try (var store =
            new FakeStore(it -> {
              if (it.head().startsWith("get")) {
                it.answer(hasIt ? 206 : 404, hasIt ? "x" : NO_SUCH_KEY);
              } else {
                it.answer(it.head().contains("\nif-none-match") ? 501 : 200, "");
              }
            });
        var bucket = bucketAt(store)) {
      bucket.putIfAbsent("a", new byte[3]);

      assertThat(store.heads)
          .filteredOn(it -> it.startsWith("put") && !it.contains("\nif-none-match"))
          .hasSize(hasIt ? 0 : 1);
    }
  }

  /** The SDK looks for these by name, and silently takes the next identity if one is missing. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sts.internal.StsWebIdentityCredentialsProviderFactory",
        "sts.internal.StsProfileCredentialsProviderFactory",
        "sso.auth.SsoProfileCredentialsProviderFactory",
        "ssooidc.SsoOidcProfileTokenProviderFactory"
      })
  void rolesAndSingleSignOnAreAtHand(String factory) throws ReflectiveOperationException {
    assertThat(Class.forName("software.amazon.awssdk.services." + factory)).isPublic();
  }

  private static S3Bucket bucketAt(FakeStore store) {
    return new S3Bucket(
        new Location.S3("backups", ""),
        builder ->
            builder
                .endpointOverride(store.endpoint())
                .region(Region.US_EAST_1)
                .credentialsProvider(
                    StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret"))));
  }
}
