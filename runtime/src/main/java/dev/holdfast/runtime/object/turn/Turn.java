package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.state.Life;
import dev.holdfast.runtime.state.ObjectState;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Whichever turn one object is now running: all that a handler can see or do. Only the worker that
 * is running the object may use it.
 */
public final class Turn {
  private static final Logger LOG = LoggerFactory.getLogger(Turn.class);

  private final ObjectAddress address;
  private final ObjectState state;
  private final Function<Turn, Instance> loader;
  private final AppDefinition loads;
  private final InstanceSize size;
  private final Outputs outputs = new Outputs();
  private InternalEventSource eventSource = InternalEventSource.NONE;
  private AppDefinition application;

  /** That of {@link #application}, for the loop. */
  private volatile long build;

  private boolean hasChangedLoad;
  private boolean calledApplication;
  private boolean isChore;
  private @Nullable Instance instance;
  private @Nullable Participant participant;
  private @Nullable Life life;
  private boolean deleting;
  private boolean recordsFeeds;

  /** The build that made the latest instance, or -1. */
  private long constructedBy = -1;

  private @Nullable ObjectAddress messageFrom;
  private int messagesSent;
  private int messagesToItself;
  private long instanceBytes;

  // What the meters read when the charge for the constructor began.
  private long readBefore;
  private long allocatedBefore;

  private long wallMillis;
  private @Nullable Trace trace;

  Turn(
      ObjectAddress address,
      ObjectState state,
      Function<Turn, Instance> loader,
      AppDefinition application,
      InstanceSize size) {
    loads = application;
    this.application = application;
    build = application.build();
    this.address = address;
    this.state = state;
    this.loader = loader;
    this.size = size;
  }

  /** Returns whose turn it is. */
  public ObjectAddress address() {
    return address;
  }

  /** Returns the object's keys. */
  public ObjectState state() {
    return state;
  }

  /** Returns the source of the object's internal events. */
  public InternalEventSource eventSource() {
    return eventSource;
  }

  /** Returns the time at which the turn began. */
  public long wallMillis() {
    return wallMillis;
  }

  /** Returns the life that the object was in when the turn began. */
  public Life life() {
    if (life == null) {
      life = Life.read(address, state);
    }
    return life;
  }

  /** Has the object deleted as the turn ends. */
  public void delete() {
    // Written now as well, so that from here on this counts as a turn that writes.
    life().writeNext(state);
    deleting = true;
  }

  /** Returns the load of the application that this turn runs, and that its instance is of. */
  public AppDefinition application() {
    return application;
  }

  /** Returns the object's instance, running its constructor if need be. */
  public Instance instance() {
    calledApplication = true;
    if (instance == null) {
      readBefore = state.storeBytesRead();
      allocatedBefore = size.allocatedBytes();
      String ban = state.banWrites("a constructor");
      instance = loader.apply(this);
      constructedBy = application.build();
      state.banWrites(ban);
      instanceBytes =
          size.estimate(
              state.storeBytesRead() - readBefore, size.allocatedBytes() - allocatedBefore);
    }
    return instance;
  }

  /** While an instance is made: runs work that keeps nothing, and does not charge it for that. */
  public void uncharged(Runnable work) {
    long read = state.storeBytesRead();
    long allocated = size.allocatedBytes();
    work.run();
    readBefore += state.storeBytesRead() - read;
    allocatedBefore += size.allocatedBytes() - allocated;
  }

  /** Returns whether the object has had an instance since it was loaded. */
  public boolean wasEverConstructed() {
    return constructedBy >= 0;
  }

  /** Returns whether the latest of those instances was of the jar that this turn runs. */
  public boolean wasConstructedByItsBuild() {
    return constructedBy == application.build();
  }

  /** Makes the turn part of a trace, if its event has one: so are its messages, calls and logs. */
  public void join(@Nullable Trace context) {
    if (context != null) {
      trace = context;
      MDC.put("trace_id", context.id());
      MDC.put("parent_id", context.parentId());
      MDC.put("object", address.toString());
      if (context.isSampled()) {
        LOG.debug("A turn of {} begins", address);
      }
    }
  }

  /** Returns the trace that the turn is part of, if any. */
  public @Nullable Trace trace() {
    return trace;
  }

  /** Notes who sent the message that the turn handles. */
  public void handleMessageFrom(ObjectAddress sender) {
    messageFrom = sender;
    messagesToItself = 0;
  }

  /** Returns whether the turn handles a message. */
  public boolean handlesMessage() {
    return messageFrom != null;
  }

  /** Counts a message that the turn sends, and returns what it does to the number that wait. */
  public Growth countMessageTo(ObjectAddress receiver) {
    messagesSent++;
    if (address.equals(messageFrom) && receiver.equals(address) && ++messagesToItself > 1) {
      return Growth.OWN_LOOP;
    }
    return messagesSent > 1 ? Growth.FAN_OUT : Growth.NONE;
  }

  /** Puts an effect behind the output gate. */
  public void emit(Output output) {
    state.requireTurn();
    outputs.add(output);
  }

  /** Puts an item behind the output gate, in the one list that its batch has for a sink. */
  public <T> void emit(Sink<T> sink, T item, int weightBytes) {
    state.requireTurn();
    outputs.add(sink, item, weightBytes);
  }

  /** Gives the present turn its one participant, and returns that. */
  public <P extends Participant> P enlist(P joiner) {
    participant = joiner;
    return joiner;
  }

  /** Returns what the present turn has enlisted, if anything. */
  public @Nullable Participant participant() {
    return participant;
  }

  /** Undoes the turn so far. The instance goes, since a handler may have changed its fields. */
  public void undo() {
    discardInstance();
    state.rollBack();
    deleting = false;
    outputs.clear();
    participant = null;
    eventSource.undone();
  }

  /** Has the runtime make the turn's last writes. The turn may yet be undone. */
  void beforeCommit() {
    if (participant != null) {
      participant.prepare();
    }
    eventSource.beforeCommit();
  }

  void committed() {
    if (participant != null) {
      participant.committed();
      participant = null;
    }
    eventSource.committed();
  }

  void accompany(InternalEventSource eventSource) {
    this.eventSource = eventSource;
  }

  void begin(long wallMillis) {
    messageFrom = null;
    messagesSent = 0;
    this.wallMillis = wallMillis;
    calledApplication = false;
    isChore = false;
    recordsFeeds = false;
    takeNewestLoad();
  }

  /** Runs the turn that has begun in a load that stops of other code do not replace. */
  <R> R runAside(Supplier<R> turn) {
    return loads.aside(() -> {
      takeNewestLoad();
      return turn.get();
    });
  }

  private void takeNewestLoad() {
    AppDefinition newest = loads.newest();
    if (newest != application) {
      application = newest;
      build = newest.build();
      hasChangedLoad = wasEverConstructed();
      discardInstance();
    }
  }

  /** The turn has needed the instance only to find a handler of the runtime's own. */
  public void markAsChore() {
    isChore = true;
  }

  boolean hasRunAHandler() {
    return calledApplication && !isChore;
  }

  /** Returns whether the turn has run classes that have been replaced since it began. */
  boolean ranReplacedCode() {
    return calledApplication && loads.newest() != application;
  }

  /** Returns whether a reload has dropped its instance since this was last asked. */
  boolean takeChangeOfLoad() {
    boolean hasChanged = hasChangedLoad;
    hasChangedLoad = false;
    return hasChanged;
  }

  /** For any thread: returns whether another jar has taken the place of the one that it runs. */
  boolean runsReplacedBuild() {
    return build != loads.build();
  }

  void leaveTrace() {
    if (trace != null) {
      trace = null;
      MDC.clear();
    }
  }

  /** Does what had to wait until the handler had returned. */
  void end() {
    if (deleting) {
      life().writeNext(state);
      life().erase(state);
      life = null;
      deleting = false;
      discardInstance();
    } else if (instance != null && state.hasWrites()) {
      instance.endTurn(() -> !recordsFeeds && life().isChangedIn(state));
    }
  }

  boolean hasUnrecordedChanges() {
    return instance != null && instance.hasUnrecordedChanges();
  }

  /** Makes this a turn of {@link FeedRecords}, whose writes change no view. */
  void recordFeeds() {
    recordsFeeds = true;
    if (instance != null) {
      instance.recordFeeds();
    }
  }

  void discardInstance() {
    instance = null;
    instanceBytes = 0;
    state.addDecodedBytes(-state.decodedBytes());
  }

  /** The worker is leaving, and no turn may use the object until the next has begun. */
  void rest(boolean withoutInstance) {
    state.rollBack();
    state.commit();
    if (withoutInstance) {
      discardInstance();
    }
  }

  Outputs outputs() {
    return outputs;
  }

  /** Returns all that {@link #discardInstance} would free. */
  long instanceBytes() {
    return instanceBytes + state.decodedBytes() + (instance == null ? 0 : instance.feedBytes());
  }

  long weightBytes() {
    return state.weightBytes() + instanceBytes();
  }
}
