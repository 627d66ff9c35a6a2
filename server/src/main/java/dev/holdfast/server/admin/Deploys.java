package dev.holdfast.server.admin;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.sandbox.Fixtures;
import java.util.concurrent.CompletableFuture;

/** What the admin port needs for {@code holdfast deploy}. No method blocks. */
public interface Deploys {
  CompletableFuture<Survey> survey();

  /** Returns the history of a cluster that had only ever run this node's present jar. */
  CompletableFuture<Schemas.Encoded> declarations();

  /** Returns what of this node's present jar only a restart can change. */
  CompletableFuture<Fixtures> fixtures();

  /** Takes a piece of a bundle. One at offset 0 forgets any earlier upload. */
  CompletableFuture<?> upload(String digest, long offset, byte[] piece);

  /** Begins to deploy the jar that has been uploaded to this node. */
  CompletableFuture<Survey> deploy(Jar jar);

  CompletableFuture<Survey> rollBack();
}
