package dev.holdfast.api;

/**
 * An object's end of a {@link Feed}.
 *
 * @param <C> a change to the feed's view
 */
public interface Publisher<C> {
  /**
   * Returns how many changes the object has published. The number is stored with it, and leaps
   * ahead when the object is {@linkplain Context#delete deleted}: it never goes back.
   */
  long version();

  /**
   * Tells watchers of a change, once this turn is saved. Publish every change to the view, in the
   * turn that makes it.
   *
   * @return the new version
   */
  long publish(C change);
}
