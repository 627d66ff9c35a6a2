package dev.holdfast.runtime.state;

/**
 * Whether every object of a shard that has state also has a {@link Catalog}, so that a new object
 * needs no scan. That holds unless an earlier release has stored objects there. A shard that is
 * found empty records it in its head, with its first writes. Any thread may use this.
 */
public final class CatalogCoverage {
  private final boolean isComplete;
  private volatile boolean needsRecord;

  /** Makes the coverage of a shard whose tenure is beginning. */
  public CatalogCoverage(Head head) {
    isComplete = !head.hasUncataloguedObjects();
    needsRecord = isComplete && head.recordOf(Layout.OBJECTS).isEmpty();
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Adds the record to a turn's writes if the shard may still lack it, and says whether it did. */
  public boolean recordIn(ObjectState state) {
    boolean needed = needsRecord;
    if (needed) {
      state.writeUnread(Layout.headOf(Layout.OBJECTS), new byte[0]);
    }
    return needed;
  }

  /** Notes that a turn with the record has been committed. */
  public void recorded() {
    needsRecord = false;
  }
}
