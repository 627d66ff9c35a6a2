package dev.holdfast.runtime.port;

/**
 * A message, a timer or the answer to a call that waits with its object until it is tried again or
 * dropped. Its handler kept throwing, or its object was stopped.
 *
 * @param event its name, by which an operator can drop it
 * @param waiting how many events this stands for: itself, and the later messages from the same
 *     sender or the object's parked events that are not listed
 * @param failure what the handler last threw, or why it was not run
 */
public record ParkedEvent(ObjectAddress object, String event, long waiting, String failure) {}
