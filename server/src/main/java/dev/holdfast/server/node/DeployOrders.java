package dev.holdfast.server.node;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.DeploymentRecord;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.release.Build;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.sandbox.Fixtures;
import dev.holdfast.server.admin.Deploys;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.backup.NotNowException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes an operator's jar and orders, and passes them to the cluster's {@link DeploymentRecord}.
 */
final class DeployOrders implements Deploys, AutoCloseable {
  private static final int NAME_LENGTH_MAX = 255;

  private final Path data;
  private final Run self;
  private final DeploymentRecord record;
  private final DeployedJars jars;
  private final ServingJar serving;
  private final IntSupplier format;

  /** The admin port bounds the tasks that wait for it. */
  private final ExecutorService thread = Errands.pool("upload", 1);

  private volatile @Nullable Upload upload;

  DeployOrders(
      Path data,
      Run self,
      DeploymentRecord record,
      DeployedJars jars,
      ServingJar serving,
      IntSupplier format) {
    this.data = data;
    this.self = self;
    this.record = record;
    this.jars = jars;
    this.serving = serving;
    this.format = format;
  }

  @Override
  public CompletableFuture<Survey> survey() {
    return record.survey();
  }

  @Override
  public CompletableFuture<Schemas.Encoded> declarations() {
    return CompletableFuture.completedFuture(
        Schemas.Encoded.of(SchemaHistory.of(serving.declarations())));
  }

  @Override
  public CompletableFuture<Fixtures> fixtures() {
    return CompletableFuture.completedFuture(serving.fixtures());
  }

  @Override
  public CompletableFuture<?> upload(String digest, long offset, byte[] piece) {
    return offLoop(() -> {
      if (offset == 0) {
        forgetUpload();
        upload = new Upload(digest, data);
      }
      uploadOf(digest).write(offset, piece);
      return null;
    });
  }

  /** All that takes long is left to the deploy itself, which the command follows. */
  @Override
  public CompletableFuture<Survey> deploy(Jar jar) {
    return offLoop(() -> offer(jar))
        .thenCompose(_ -> record.change((now, nodes) -> begin(jar, now, nodes)));
  }

  @Override
  public CompletableFuture<Survey> rollBack() {
    return record.change((now, nodes) -> now.rollBack(selfAmong(nodes), nodes));
  }

  @Override
  public void close() throws IOException {
    thread.shutdownNow();
    forgetUpload();
  }

  private Deployment begin(Jar jar, Deployment now, List<JarReport> nodes) {
    Deployment next = now.deploy(jar, jars.lendableHomeIn(now), selfAmong(nodes), nodes);
    return format.getAsInt() < Build.FORMAT_WITH_FALLBACKS ? next.withFallback(null) : next;
  }

  private Jar offer(Jar jar) throws IOException {
    if (jar.name() == null || jar.name().length() > NAME_LENGTH_MAX) {
      throw new IOException("the jar needs a name of at most 255 characters");
    }
    Upload whole = uploadOf(jar.digest());
    upload = null;
    whole.finish();
    jars.shelf().offer(whole);
    return jar;
  }

  private Run selfAmong(List<JarReport> nodes) {
    if (nodes.stream().noneMatch(it -> it.self().equals(self))) {
      throw new NotNowException("The coordinator has yet to hear from this node.");
    }
    return self;
  }

  private Upload uploadOf(String digest) throws IOException {
    Upload now = upload;
    if (now == null || !now.digest().equals(digest)) {
      throw new IOException("this node has no upload of that jar. Is another deploy under way?");
    }
    return now;
  }

  private void forgetUpload() throws IOException {
    Upload old = upload;
    upload = null;
    if (old != null) {
      old.close();
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> offLoop(Callable<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (format.getAsInt() < Build.FORMAT_WITH_DEPLOYS) {
            throw new IllegalArgumentException(
                "nodes of the last release could not follow a deploy, so first upgrade them all"
                    + " and run holdfast finish-upgrade");
          }
          try {
            return work.call();
          } catch (Exception e) {
            throw new IllegalArgumentException(e.getMessage(), e);
          }
        },
        thread);
  }
}
