package dev.holdfast.faults.cluster;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Client;
import dev.holdfast.faults.http.Trust;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A member that serves objects. */
public final class Node extends Member {
  private static final Duration ADMIN_PATIENCE = Duration.ofSeconds(5);

  private final Client http;
  private final Client admin;

  Node(JsonNode description, Path logs, Trust operator) {
    super(description, logs);
    http = new Client(URI.create(Json.text(description, "http")), operator.bearing(""));
    admin = new Client(URI.create(Json.text(description, "admin")), operator);
  }

  public Client http() {
    return http;
  }

  public Client admin() {
    return admin;
  }

  public Answer ask(Call call) {
    return http.ask(call);
  }

  public Answer askAdmin(String path) {
    return admin.send(Call.get(path), ADMIN_PATIENCE).join();
  }

  /** Makes the node run another jar from its next start on. */
  public void setApplication(Path jar) {
    addOptions("--app", jar.toString());
  }

  /** Makes the node log all that it can, traced turns too, from its next start on. */
  public void logEverything() {
    addOptions("--log-level", "debug");
  }

  public boolean hasApplication(Path jar) {
    return application().equals(jar);
  }

  /** Returns the jar that its command names. */
  public Path application() {
    List<String> words = command();
    return Path.of(words.get(words.lastIndexOf("--app") + 1));
  }

  public boolean isReady() {
    return askAdmin("/health/ready").status() == 200;
  }

  /** A node closes its admin port just before its links. */
  @Override
  boolean answers() {
    return askAdmin("/health/ready").status() > Answer.SILENCE;
  }

  /** Returns whether this node says that every shard has all its replicas up and caught up. */
  public boolean seesFullStrength() {
    Answer answer = askAdmin("/cluster");
    return answer.status() == 200 && answer.integer("underReplicatedShards") == 0;
  }
}
