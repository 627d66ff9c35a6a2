package dev.holdfast.server.bucket;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix in S3, or in a store that speaks its protocol. Credentials, the region and any other
 * endpoint come from where the AWS SDK looks for them, such as {@code AWS_ENDPOINT_URL}.
 */
final class S3Bucket implements OpenBucket {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PRECONDITION_FAILED = 412;
  private static final int BEYOND_THE_END = 416;

  private final Location.S3 location;
  private final String bucket;
  private final String prefix;
  private final UnaryOperator<S3ClientBuilder> configuration;
  private @Nullable S3Client client;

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
    var _ = send(s3 -> s3.putObject(it -> it.bucket(bucket).key(prefix + name), bodyOf(bytes)));
  }

  @Override
  public void putIfAbsent(String name, byte[] bytes) throws IOException {
    var _ =
        send(s3 -> {
          try {
            s3.putObject(
                it -> it.bucket(bucket).key(prefix + name).ifNoneMatch("*"), bodyOf(bytes));
            return true;
          } catch (S3Exception refusal) {
            if (refusal.statusCode() != PRECONDITION_FAILED) {
              throw refusal;
            }
            return false;
          }
        });
  }

  @Override
  public byte @Nullable [] get(String name, long offset, int length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return this.<Optional<byte[]>>send(
            s3 -> {
              try {
                return Optional.of(
                    s3.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + name).range(range))
                        .asByteArrayUnsafe());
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
    return send(s3 ->
        s3
            .listObjectsV2Paginator(it ->
                it.bucket(bucket)
                    .prefix(prefix + folder + "/")
                    .startAfter(after.isEmpty() ? null : prefix + after))
            .contents()
            .stream()
            .limit(PAGE)
            .map(it -> it.key().substring(prefix.length()))
            .toList());
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    String within = folder.isEmpty() ? prefix : prefix + folder + "/";
    return send(s3 ->
        s3
            .listObjectsV2Paginator(it -> it.bucket(bucket).prefix(within).delimiter("/"))
            .commonPrefixes()
            .stream()
            .map(it -> it.prefix().substring(within.length(), it.prefix().length() - 1))
            .toList());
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
    if (client != null) {
      client.close();
    }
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
  private synchronized S3Client client() {
    if (client == null) {
      // Stores of one's own seldom have a host name for each bucket, or Amazon's newest checksums.
      boolean isElsewhere =
          Stream.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
              .anyMatch(System.getenv()::containsKey);
      S3ClientBuilder builder =
          S3Client.builder()
              .forcePathStyle(isElsewhere)
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .overrideConfiguration(it -> it.apiCallTimeout(TIMEOUT.multipliedBy(6)))
              .httpClientBuilder(
                  UrlConnectionHttpClient.builder()
                      .connectionTimeout(TIMEOUT)
                      .socketTimeout(TIMEOUT));
      client = configuration.apply(builder).build();
    }
    return client;
  }
}
