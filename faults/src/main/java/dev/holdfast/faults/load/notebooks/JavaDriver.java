package dev.holdfast.faults.load.notebooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.client.Call;
import dev.holdfast.client.Holdfast;
import dev.holdfast.client.HoldfastException;
import dev.holdfast.client.Route;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.StringNode;

/** Drives the Java client. */
final class JavaDriver implements Driver {
  private final String name;
  private final Supplier<Holdfast.Builder> builder;
  private final Map<Duration, Holdfast> clientsByPatience = new ConcurrentHashMap<>();

  JavaDriver(String name, Supplier<Holdfast.Builder> builder) {
    this.name = name;
    this.builder = builder;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Result send(Request request) {
    Holdfast client = client(request.patience());
    try {
      Object body =
          request.operation() == Operation.LIST
              ? client.list(request.path()).toList()
              : client.send(call(request));
      return new Result(Outcome.SUCCEEDED, 0, JsonMapper.shared().valueToTree(body));
    } catch (HoldfastException.Refused refused) {
      return new Result(Outcome.REFUSED, refused.status(), refused.as(JsonNode.class));
    } catch (HoldfastException.NotRun notRun) {
      return new Result(Outcome.NOT_RUN, 0, StringNode.valueOf(String.valueOf(notRun.getCause())));
    } catch (HoldfastException.OutcomeUnknown unknown) {
      // The load never reuses a key, so the checker must see a 422 and not pass it as a doubt.
      if (unknown.getCause() instanceof HoldfastException.Refused reused) {
        return new Result(Outcome.REFUSED, reused.status(), reused.as(JsonNode.class));
      }
      return new Result(Outcome.UNKNOWN, 0, StringNode.valueOf(unknown.key()));
    } catch (RuntimeException other) {
      return new Result(Outcome.THREW, 0, StringNode.valueOf(other.toString()));
    }
  }

  @Override
  public Runnable watch(String path, Consumer<String> listener) {
    return client(Request.PATIENT).watch(path, bytes -> listener.accept(new String(bytes, UTF_8)))
        ::close;
  }

  @Override
  public void close() {
    clientsByPatience.values().forEach(Holdfast::close);
  }

  private Holdfast client(Duration patience) {
    return clientsByPatience.computeIfAbsent(patience, it -> builder.get().patience(it).build());
  }

  private static Call<Object, JsonNode> call(Request request) {
    Operation operation = request.operation();
    Call<Object, JsonNode> call =
        new Route<>(operation.method(), operation.path(), Object.class, JsonNode.class)
            .at(request.notebook());
    if (request.body() != null) {
      call = call.with(request.body());
    }
    if (request.after() != 0) {
      call = call.query("after", request.after());
    }
    return request.key().isEmpty() ? call : call.key(request.key());
  }
}
