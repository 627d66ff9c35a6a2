package dev.holdfast.runtime.object.turn;

import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.runtime.serving.feed.LastWriter;
import dev.holdfast.runtime.serving.feed.ObjectFeed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An instance of an author's class, and what its constructor declared. */
public final class Instance {
  private final Map<Name, Object> declared = new HashMap<>();
  private final List<BooleanSupplier> backlogs = new ArrayList<>();
  private final List<ObjectFeed<?, ?>> feeds = new ArrayList<>();
  private final Predicate<String> isRetired;
  private @Nullable LastWriter lastWriter;
  private Runnable lastStep = () -> {};
  private @Nullable Object object;

  // Most turns want the handler that the last one did.
  private @Nullable Name lastName;
  private @Nullable Object lastHandler;

  private record Name(Class<?> kind, String name) {}

  /** Makes an instance of a jar that has retired those of its type's names that pass a test. */
  public Instance(Predicate<String> isRetired) {
    this.isRetired = isRetired;
  }

  /** Records something that the constructor declares, under a name that is unique in its kind. */
  public <D> D register(Class<? super D> kind, String name, D declaration) {
    if (object != null) {
      throw new IllegalStateException(name + " must be declared in the object's constructor");
    }
    if (declared.putIfAbsent(new Name(kind, name), declaration) != null) {
      throw new IllegalArgumentException(name + " is declared twice");
    }
    return declaration;
  }

  /** Records that the object adds to an outbox, and how to tell whether that one is full. */
  public void sendsTo(BooleanSupplier backlogged) {
    backlogs.add(backlogged);
  }

  /** Records that the object publishes a feed. */
  public void publishes(ObjectFeed<?, ?> feed) {
    feeds.add(feed);
  }

  /** Records where the object notes which build has changed it. */
  public void recordsIn(LastWriter lastWriter) {
    this.lastWriter = lastWriter;
  }

  /** Sets what each turn that wrote does last, when all of its other writes have been made. */
  public void endsTurnsWith(Runnable lastStep) {
    this.lastStep = lastStep;
  }

  /** Tells the feeds that a turn which wrote is ending. */
  void endTurn(BooleanSupplier changedState) {
    for (ObjectFeed<?, ?> feed : feeds) {
      feed.endTurn(changedState);
    }
    if (lastWriter != null) {
      lastWriter.endTurn(changedState);
    }
    lastStep.run();
  }

  /** Returns whether a feed has published changes that it has yet to store. */
  boolean hasUnrecordedChanges() {
    for (ObjectFeed<?, ?> feed : feeds) {
      if (feed.hasUnrecorded()) {
        return true;
      }
    }
    return false;
  }

  long feedBytes() {
    long bytes = 0;
    for (int i = 0; i < feeds.size(); i++) {
      bytes += feeds.get(i).weightBytes();
    }
    return bytes;
  }

  void recordFeeds() {
    feeds.forEach(ObjectFeed::endBatch);
  }

  /** Ends the declarations. */
  public void constructed(Object object) {
    this.object = object;
  }

  /** Returns the author's object. */
  public Object object() {
    if (object == null) {
      throw new IllegalStateException("the object is not constructed");
    }
    return object;
  }

  /** Returns whether this version of the class declares something. */
  public boolean declares(Class<?> kind, String name) {
    return declared.containsKey(new Name(kind, name));
  }

  /**
   * Returns what was registered. If this version of the class does not declare it, the turn waits
   * for a jar that does. But none will come for a retired name, so that fails, and is parked.
   */
  public <D> D handler(Class<D> kind, String name) {
    if (lastName != null && lastName.kind == kind && lastName.name.equals(name)) {
      return kind.cast(Objects.requireNonNull(lastHandler));
    }
    var sought = new Name(kind, name);
    Object declaration = declared.get(sought);
    if (declaration == null) {
      String reason = "the object declares no handler called " + name;
      // What the runtime appends to an author's name begins with a space or a #.
      throw isRetired.test(name.split("[ #]", 2)[0])
          ? new IllegalStateException(reason)
          : new SchemaConflictException(reason);
    }
    lastHandler = declaration;
    lastName = sought;
    return kind.cast(declaration);
  }

  /** Returns whether any outbox that the object adds to is full. */
  public boolean isBacklogged() {
    for (BooleanSupplier backlog : backlogs) {
      if (backlog.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }
}
