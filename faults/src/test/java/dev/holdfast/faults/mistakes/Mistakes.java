package dev.holdfast.faults.mistakes;

import dev.holdfast.api.Application;
import dev.holdfast.api.Authenticator;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An application that makes whichever mistake it is asked to, in a request's handler, a timer, a
 * message, the answer to a call, a constructor, a feed or its authenticator.
 */
public final class Mistakes implements Application {
  private static final Message<String> ORDER = new Message<>("thing", "order", String.class);
  private static final Feed<String, String> NEWS =
      Feed.binary("news", String.class, String.class, _ -> new News());

  /** Keeps the compiler from leaving an allocation out. */
  @SuppressWarnings("unused")
  private static volatile byte[] garbage = {};

  private static volatile boolean halfChanged;

  private static final Queue<byte[]> NEVER_EMPTIED = new ConcurrentLinkedQueue<>();

  @Override
  public void define(Definition app) {
    URI service = URI.create(app.setting("payments").orElse("http://127.0.0.1:1"));
    app.destination(Destination.at("service", service).withBacklog(100));
    app.authenticator(Mistakes::callerOf);
    app.type("thing", Thing::new)
        .watch("/shows/{id}/watch", NEWS)
        .get("/things/{id}", (thing, _) -> Reply.ok(thing.done.get()))
        .post(
            "/things/{id}/{where}/{mistake}",
            (thing, request) -> thing.order(request.path("where"), request.path("mistake")));
  }

  private static Optional<String> callerOf(Authenticator.Knock knock) {
    String mistake = knock.query("mistake").orElse("none");
    return knock.query("caught").isPresent() ? tryToMake(mistake) : Optional.of(make(mistake));
  }

  private static Optional<String> tryToMake(String mistake) {
    try {
      return Optional.of(make(mistake));
    } catch (Throwable failure) {
      return Optional.empty();
    }
  }

  @SuppressWarnings("JdkObsolete")
  private static String make(String mistake) {
    switch (mistake) {
      case "throw" -> throw new IllegalStateException("a bug");
      case "overflow" -> make(mistake);
      case "causes" -> {
        var chain = new IllegalStateException("the first");
        for (int i = 0; i < 6000; i++) {
          chain = new IllegalStateException("another", chain);
        }
        throw chain;
      }
      case "hoard" -> {
        var hoard = new ArrayList<byte[]>();
        while (hoard.add(new byte[1 << 20])) {}
      }
      case "static" -> {
        for (int i = 0; i < 64; i++) {
          NEVER_EMPTIED.add(new byte[16 << 10]);
        }
        return String.valueOf(NEVER_EMPTIED.size());
      }
      case "append" -> {
        var text = new StringBuilder();
        while (!text.append(mistake).isEmpty()) {}
      }
      case "churn" -> {
        for (int i = 0; i < 300; i++) {
          garbage = new byte[1 << 20];
        }
      }
      case "huge" -> {
        return String.valueOf(new byte[Integer.MAX_VALUE / 2].length);
      }
      case "buffer" -> {
        return String.valueOf(ByteBuffer.allocate(Integer.MAX_VALUE / 2).limit());
      }
      case "halfway" -> {
        halfChanged = true;
        make("huge");
        halfChanged = false;
      }
      case "overflowHalfway" -> {
        halfChanged = true;
        make("overflow");
        halfChanged = false;
      }
      case "overflowInATask" -> new FutureTask<>(() -> make("overflowHalfway")).run();
      case "overflowInAStage" -> {
        var _ = CompletableFuture.completedFuture("overflowHalfway").thenApply(Mistakes::make);
      }
      case "copies" -> {
        return String.valueOf(Collections.nCopies(1 << 30, "").toArray().length);
      }
      case "reference" -> {
        return Optional.of(1 << 30).map(ByteBuffer::allocate).orElseThrow().toString();
      }
      case "padding" -> {
        return String.format("%1000000000s", mistake);
      }
      case "number" -> {
        return String.valueOf(BigInteger.ONE.shiftLeft(Integer.MAX_VALUE - 1).bitLength());
      }
      case "linked" -> {
        return String.valueOf(
            IntStream.range(0, 1 << 30)
                .boxed()
                .collect(Collectors.toCollection(LinkedList::new))
                .size());
      }
      case "range" -> {
        return String.valueOf(
            IntStream.range(0, 1 << 30).boxed().collect(Collectors.toSet()).size());
      }
      case "initializer" -> overflowInAnInitializer();
      case "inspect" -> make(halfChanged ? "throw" : FirstUsed.MISTAKE);
      case "halt" -> Runtime.getRuntime().halt(1);
      case "block" -> new Semaphore(0).acquireUninterruptibly();
      case "sleep" -> sleep(Duration.ofDays(1));
      case "dawdle" -> sleep(Duration.ofSeconds(3));
      case "spin" -> {
        while (true) {
          Thread.onSpinWait();
        }
      }
      default -> {}
    }
    return mistake;
  }

  private static void overflowInAnInitializer() {
    halfChanged = true;
    try {
      make(FirstUsed.MISTAKE);
    } catch (StackOverflowError expected) {
      halfChanged = false;
    }
  }

  private static final class FirstUsed {
    static final String MISTAKE = make(halfChanged ? "overflow" : "none");
  }

  private static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static final class News implements Feed.Copy<String> {
    @Override
    public void apply(String mistake) {
      make(mistake);
    }

    @Override
    public byte[] encodeWhole(long version) {
      return new byte[1];
    }

    @Override
    public byte[] encodeChanges(long from, long version, List<String> changes) {
      return new byte[1];
    }
  }

  private static final class Thing {
    private final String id;
    private final Counter done;
    private final Timers timers;
    private final Sender<String> orders;
    private final Calls<String> calls;
    private final Publisher<String> news;
    private final List<byte[]> leaked = new ArrayList<>();

    Thing(Context self) {
      id = self.id();
      make(id);
      done = self.counter("done");
      timers = self.timers("alarm", this::obey);
      orders = self.sender(ORDER);
      calls = self.calls("call", "service", String.class, String.class, (q, _) -> obey(q));
      news = self.publisher(NEWS, () -> Optional.of("nothing yet"));
      self.on(ORDER, this::obey);
    }

    Reply order(String where, String mistake) {
      switch (where) {
        case "timer" -> timers.set(mistake, Duration.ofMillis(100));
        case "message" -> orders.send(id + "-friend", mistake);
        case "answer" -> calls.post("/", mistake);
        case "feed" -> news.publish(mistake);
        default -> obey(mistake);
      }
      return Reply.noContent();
    }

    private void obey(String mistake) {
      if (make(mistake).equals("leak")) {
        leaked.add(new byte[1 << 20]);
      }
      done.next();
    }
  }
}
