package dev.holdfast.faults.load.notebooks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Drives the TypeScript client, which runs in a Node process under {@code driver.mjs}. All times
 * are read on this side of the pipes, so that they come from the one clock.
 */
final class TypeScriptDriver implements Driver {
  private static final String LIBRARY = "client/typescript/dist/holdfast.js";

  private final Process process;
  private final Writer commands;
  private final Path log;
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, CompletableFuture<JsonNode>> calls = new ConcurrentHashMap<>();
  private final Map<Long, Consumer<String>> watchers = new ConcurrentHashMap<>();

  TypeScriptDriver(Cluster cluster) {
    log = cluster.folder().resolve("typescript.log");
    try (var script = requireNonNull(getClass().getResourceAsStream("driver.mjs"))) {
      // Node 20 has a WebSocket only behind this flag, which later versions still accept.
      var command = new ArrayList<>(List.of("node", "--experimental-websocket"));
      command.addAll(
          List.of("--input-type=module", "-e", new String(script.readAllBytes(), UTF_8)));
      command.add(Cluster.checkout().resolve(LIBRARY).toUri().toString());
      cluster.nodes().forEach(node -> command.add(node.http().address().toString()));
      var builder = new ProcessBuilder(command).redirectError(log.toFile());
      cluster
          .authority()
          .ifPresent(file -> builder.environment().put("NODE_EXTRA_CA_CERTS", file.toString()));
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    commands = process.outputWriter(UTF_8);
    Thread.ofPlatform().daemon().name("typescript").start(this::listen);
  }

  @Override
  public String name() {
    return "typescript";
  }

  @Override
  public Result send(Request request) {
    var fields = new HashMap<String, @Nullable Object>();
    fields.put("method", request.operation().method());
    fields.put("path", request.path());
    fields.put("body", request.body());
    fields.put("key", request.key());
    fields.put("patienceMillis", request.patience().toMillis());
    long id = ids.incrementAndGet();
    var answer = new CompletableFuture<JsonNode>();
    calls.put(id, answer);
    command(request.operation() == Operation.LIST ? "list" : "send", id, fields);
    JsonNode result = answer.join();
    return new Result(
        Outcome.valueOf(Json.text(result, "outcome")),
        result.path("status").asInt(0),
        result.required("body"));
  }

  @Override
  public Runnable watch(String path, Consumer<String> listener) {
    long id = ids.incrementAndGet();
    watchers.put(id, listener);
    command("watch", id, Map.of("path", path));
    return () -> {
      watchers.remove(id);
      command("unwatch", id, Map.of());
    };
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private synchronized void command(
      String name, long id, Map<String, ? extends @Nullable Object> fields) {
    var command = new HashMap<String, @Nullable Object>(fields);
    command.put("name", name);
    command.put("id", id);
    try {
      commands.append(Json.write(command)).append('\n').flush();
    } catch (IOException e) {
      throw stopped();
    }
  }

  private void listen() {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      output.lines().map(Json::parse).forEach(this::deliver);
    } catch (IOException | UncheckedIOException closed) {
      // The process has ended, which the waiting calls are told below.
    } finally {
      close();
      calls.values().forEach(call -> call.completeExceptionally(stopped()));
    }
  }

  private void deliver(JsonNode line) {
    long id = Json.number(line, "id");
    if (line.has("message")) {
      watchers.getOrDefault(id, _ -> {}).accept(Json.text(line, "message"));
    } else {
      requireNonNull(calls.remove(id)).complete(line);
    }
  }

  private IllegalStateException stopped() {
    return new IllegalStateException("the TypeScript client's process has stopped; see " + log);
  }
}
