package dev.holdfast.server.bucket;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A prefix in S3, or in a store that speaks its protocol. Credentials, the region and any other
 * endpoint come from where the AWS SDK looks for them, such as {@code AWS_ENDPOINT_URL}.
 */
final class S3Bucket implements OpenBucket {
  private static final Duration SILENCE_MAX = Duration.ofSeconds(10);
  private static final int PRECONDITION_FAILED = 412;
  private static final int BEYOND_THE_END = 416;
  private static final int NOT_IMPLEMENTED = 501;

  private final Location.S3 location;
  private final String bucket;
  private final String prefix;
  private final UnaryOperator<S3ClientBuilder> configuration;
  private @Nullable SdkHttpClient http;
  private @Nullable S3Client client;
  private boolean isClosed;

  private interface Request<T> {
    T sendBy(S3Client client) throws IOException;
  }

  S3Bucket(Location.S3 location, UnaryOperator<S3ClientBuilder> configuration) {
    this.location = location;
    this.configuration = configuration;
    bucket = location.bucket();
    prefix = location.prefix().isEmpty() ? "" : location.prefix() + "/";
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    var _ = send(s3 -> s3.putObject(putOf(name, bytes).build(), bodyOf(bytes)));
  }

  @Override
  public void putIfAbsent(String name, byte[] bytes) throws IOException {
    int status =
        send(s3 -> {
          try {
            return s3.putObject(putOf(name, bytes).ifNoneMatch("*").build(), bodyOf(bytes))
                .sdkHttpResponse()
                .statusCode();
          } catch (S3Exception refusal) {
            if (!List.of(PRECONDITION_FAILED, NOT_IMPLEMENTED).contains(refusal.statusCode())) {
              throw refusal;
            }
            return refusal.statusCode();
          }
        });
    if (status == NOT_IMPLEMENTED && get(name, 0, 1) == null) {
      // This store has no conditions. Nodes that race will agree at their next look.
      put(name, bytes);
    }
  }

  @Override
  public byte @Nullable [] get(String name, long offset, int length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return this.<Optional<byte[]>>send(
            s3 -> {
              try {
                var answer =
                    s3.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + name).range(range));
                if (answer.asByteArrayUnsafe().length == 0
                    && answer.response().contentLength() == null) {
                  throw new IOException(location + ": the answer for " + name + " is cut short");
                }
                return Optional.of(answer.asByteArrayUnsafe());
              } catch (NoSuchKeyException _) {
                return Optional.empty();
              } catch (S3Exception refusal) {
                if (refusal.statusCode() != BEYOND_THE_END) {
                  throw refusal;
                }
                return Optional.of(new byte[0]);
              }
            })
        .orElse(null);
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    return listing(
        ListObjectsV2Request.builder()
            .prefix(prefix + folder + "/")
            .startAfter(after.isEmpty() ? null : prefix + after),
        PAGE,
        page -> page.contents().stream().map(it -> it.key().substring(prefix.length())));
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    String within = folder.isEmpty() ? prefix : prefix + folder + "/";
    return listing(
        ListObjectsV2Request.builder().prefix(within).delimiter("/"),
        Integer.MAX_VALUE,
        page ->
            page.commonPrefixes().stream()
                .map(it -> it.prefix().substring(within.length(), it.prefix().length() - 1)));
  }

  @Override
  public void delete(List<String> names) throws IOException {
    List<ObjectIdentifier> keys =
        names.stream().map(it -> ObjectIdentifier.builder().key(prefix + it).build()).toList();
    DeleteObjectsResponse answer =
        send(s3 ->
            s3.deleteObjects(it -> it.bucket(bucket).delete(all -> all.objects(keys).quiet(true))));
    if (!answer.errors().isEmpty()) {
      throw new IOException(location + ": " + answer.errors().getFirst().message());
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (client != null) {
      client.close();
    }
    if (http != null) {
      http.close();
    }
  }

  /**
   * Only a page that says so is the last. The SDK takes any 200 for a listing, so a cut answer or a
   * proxy's page would pass for an empty one.
   */
  private List<String> listing(
      ListObjectsV2Request.Builder request,
      int namesMax,
      Function<ListObjectsV2Response, Stream<String>> namesOf)
      throws IOException {
    var names = new ArrayList<String>();
    while (names.size() < namesMax) {
      ListObjectsV2Response page = send(s3 -> s3.listObjectsV2(request.bucket(bucket).build()));
      namesOf.apply(page).limit(namesMax - names.size()).forEach(names::add);
      if (Objects.equals(page.isTruncated(), false)) {
        break;
      }
      if (Objects.requireNonNullElse(page.nextContinuationToken(), "").isEmpty()) {
        throw new IOException(location + ": the store's answer is not a whole listing");
      }
      request.continuationToken(page.nextContinuationToken());
    }
    return names;
  }

  /** Object Lock needs a checksum, and this is the one that every store knows. */
  private PutObjectRequest.Builder putOf(String name, byte[] bytes) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(prefix + name)
        .contentMD5(Md5Utils.md5AsBase64(bytes));
  }

  private static RequestBody bodyOf(byte[] bytes) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
  }

  private <T> T send(Request<T> request) throws IOException {
    try {
      return request.sendBy(client());
    } catch (SdkException | UncheckedIOException failure) {
      throw new IOException(location + ": " + failure.getMessage(), failure);
    }
  }

  /** The SDK may look for a region over the network, so it is not built on a node's loop. */
  private synchronized S3Client client() throws IOException {
    if (isClosed) {
      throw new IOException(location + " has been closed");
    }
    if (http == null) {
      http = new WatchedHttpClient(SILENCE_MAX);
    }
    if (client == null) {
      // Stores of one's own seldom have a host name for each bucket, Amazon's newest checksums,
      // or its coding of bodies in chunks.
      boolean isElsewhere =
          Stream.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
              .anyMatch(System.getenv()::containsKey);
      S3ClientBuilder builder =
          S3Client.builder()
              .forcePathStyle(isElsewhere)
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
              .addPlugin(LegacyMd5Plugin.create())
              .httpClient(http);
      client = configuration.apply(builder).build();
    }
    return client;
  }
}
