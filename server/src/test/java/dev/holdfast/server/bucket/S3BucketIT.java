package dev.holdfast.server.bucket;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.faults.cluster.SeaweedFs;
import dev.holdfast.runtime.backup.file.Bucket;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

@Timeout(300)
class S3BucketIT extends BucketContract {
  @TempDir static Path folder;
  private static SeaweedFs server;

  @BeforeAll
  static void start() throws Exception {
    Assumptions.assumeTrue(SeaweedFs.isInstalled(), "see .ci/run");
    server = new SeaweedFs(folder);
  }

  @AfterAll
  static void stop() {
    if (server != null) {
      server.close();
    }
  }

  @Override
  Bucket bucket() {
    return open(SeaweedFs.BUCKET, SeaweedFs.SECRET);
  }

  @Test
  void aRefusalIsNotTakenForAMissingFile() {
    assertThatThrownBy(() -> open(SeaweedFs.BUCKET, "wrong").get("a", 0, 1))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("s3://" + SeaweedFs.BUCKET, "403");
    assertThatThrownBy(() -> open("no-such-bucket", SeaweedFs.SECRET).get("a", 0, 1))
        .isInstanceOf(IOException.class);
  }

  private static Bucket open(String bucket, String secret) {
    return new S3Bucket(
        new Location.S3(bucket, UUID.randomUUID().toString()),
        builder ->
            builder
                .endpointOverride(URI.create(server.endpoint()))
                .region(Region.US_EAST_1)
                .credentialsProvider(
                    StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(SeaweedFs.KEY, secret))));
  }
}
