package dev.holdfast.testkit;

import dev.holdfast.api.Application;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.serving.feed.ViewReads;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A JUnit extension that gives each test a fresh cluster of three nodes. Register it in a field:
 * {@code @RegisterExtension final TestCluster cluster = TestCluster.of(new MyApplication());}
 *
 * <p>The nodes run the production code for turns, gates, replication and takeover. Their network,
 * disks and clocks are simulated on the test's own thread, so time passes only within these
 * methods, and a test does the same on every run. Requests go through the application's routes and
 * its authenticator, as JSON.
 *
 * <p>A body is any value to send as JSON, or a {@code String} or {@code byte[]} to send as it is.
 */
public final class TestCluster implements BeforeEachCallback, AfterEachCallback {
  private final Application application;
  private final Map<String, String> settings = new TreeMap<>();
  private long seed = 1;
  private SchemaHistory history = SchemaHistory.EMPTY;
  private @Nullable Stage stage;
  private @Nullable ObjectAddress lastAddressed;

  private TestCluster(Application application) {
    this.application = application;
  }

  /** Returns an extension that runs {@code application}. */
  public static TestCluster of(Application application) {
    return new TestCluster(application);
  }

  /** Gives the application a setting, as {@code --set} would. Call it before the test starts. */
  public TestCluster withSetting(String name, String value) {
    settings.put(name, value);
    return this;
  }

  /** Chooses other delays and another order of events. Call it before the test starts. */
  public TestCluster withSeed(long seed) {
    this.seed = seed;
    return this;
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    AppDefinition first = AppDefinition.of(application, settings);
    history = admit(SchemaHistory.EMPTY, first);
    stage = new Stage(first.withCheckedState(this::isStateChecked), seed);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    stage = null;
    lastAddressed = null;
  }

  /** Gives this test's later requests and watchers a header, for handlers and the authenticator. */
  public void setHeader(String name, String value) {
    stage().setHeader(name, value);
  }

  /** Sends {@code GET}, and waits for the answer. */
  public Answer get(String path) {
    return start("GET", path, "").await();
  }

  /**
   * Like {@link #get}, as the last of a crowd that sends the same request. So a route that can be
   * {@linkplain dev.holdfast.api.ObjectType#fromView answered from a view} is.
   */
  public Answer getInCrowd(String path) {
    return begin(new Exchange(stage(), "GET", path, "", ViewReads.CROWD_READS)).await();
  }

  /** Sends {@code POST}, and waits for the answer. */
  public Answer post(String path, Object body) {
    return start("POST", path, body).await();
  }

  /** Sends {@code PUT}, and waits for the answer. */
  public Answer put(String path, Object body) {
    return start("PUT", path, body).await();
  }

  /** Sends {@code DELETE}, and waits for the answer. */
  public Answer delete(String path) {
    return start("DELETE", path, "").await();
  }

  /** Sends a request and lets no time pass, so that the test can strike while it is under way. */
  public Exchange start(String method, String path, Object body) {
    return begin(new Exchange(stage(), method, path, body, 0));
  }

  private Exchange begin(Exchange exchange) {
    exchange.object().ifPresent(object -> lastAddressed = object);
    return exchange;
  }

  /** Starts to watch a feed, and goes on doing so through any crash. */
  public Watcher watch(String path) {
    return new Watcher(stage(), path);
  }

  /**
   * Opens a two-way WebSocket on a node other than its object's owner, and waits for the object to
   * accept or refuse it.
   */
  public TestSocket connect(String path) {
    var socket = new TestSocket(stage(), path);
    lastAddressed = socket.object();
    return socket;
  }

  /** Returns the stand-in for one of the application's destinations. */
  public Service service(String destination) {
    return stage().service(destination);
  }

  /** Like {@link #crashOwner(String, String)}, for the object of the latest request. */
  public void crashOwner() {
    if (lastAddressed == null) {
      throw new IllegalStateException("no request has named an object yet");
    }
    stage().crashOwner(lastAddressed);
  }

  /**
   * Cuts the power of the node that owns an object, which loses its memory and all that it had not
   * synced. Returns once another node has taken over and the first has caught up again. That takes
   * a second or two of the cluster's time.
   */
  public void crashOwner(String type, String id) {
    stage().crashOwner(new ObjectAddress(type, id));
  }

  /**
   * Restarts the nodes in turn on another version of the application, with whatever is stored or
   * under way. It fails the test if a real node would refuse that version.
   */
  public void upgradeTo(Application next) {
    AppDefinition appDefinition = AppDefinition.of(next, settings);
    history = admit(history, appDefinition);
    stage().upgradeTo(appDefinition.withCheckedState(this::isStateChecked));
  }

  /**
   * Fails the test, and names each component at fault, if a cluster that has run {@code earlierJar}
   * would refuse this application. It also fails if a constructor throws, which hides what that
   * declares. The jar needs the libraries that its manifest names, and is given the same settings.
   * This starts no node.
   */
  public void assertCanFollow(Path earlierJar) {
    try (var jar = new EarlierJar(earlierJar, application.getClass().getClassLoader())) {
      AppDefinition earlier = AppDefinition.of(jar.application(), settings);
      AppDefinition next = AppDefinition.of(application, settings);
      admit(admit(SchemaHistory.EMPTY, earlier), next);
      assertWhollyChecked(earlier, "the earlier jar");
      assertWhollyChecked(next, "this application");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (NoClassDefFoundError e) {
      throw new AssertionError(
          earlierJar + " lacks a class, as do its libraries: " + e.getMessage(), e);
    }
  }

  /**
   * Lets time pass: timers fire, and calls and messages travel. A long time costs little, since the
   * wall clock leaps, though never past a timer: each that fires costs some milliseconds. It waits
   * for requests that are under way, and a failing call is tried again before its age has grown by
   * half. Idempotency keys do not age in a leap.
   */
  public void advance(Duration time) {
    stage().advance(time);
  }

  /** Returns the time as objects see it. */
  public Instant now() {
    return stage().now();
  }

  private static void assertWhollyChecked(AppDefinition application, String which) {
    List<String> unfinished = JarSchema.of(application).unfinishedTypes();
    if (!unfinished.isEmpty()) {
      throw new AssertionError(
          """
          In %s, the constructors of %s threw, so what they declare cannot be checked. A \
          constructor must accept an empty object with the id "0", and find all its classes.\
          """
              .formatted(which, unfinished));
    }
  }

  private static SchemaHistory admit(SchemaHistory history, AppDefinition application) {
    try {
      return history.admit(JarSchema.of(application));
    } catch (IllegalArgumentException refusal) {
      throw new AssertionError(refusal.getMessage(), refusal);
    }
  }

  private boolean isStateChecked(String name) {
    return history.hasChecked(name);
  }

  private Stage stage() {
    if (stage == null) {
      throw new IllegalStateException("put the TestCluster in a @RegisterExtension field");
    }
    return stage;
  }
}
