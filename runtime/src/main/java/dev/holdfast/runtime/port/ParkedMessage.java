package dev.holdfast.runtime.port;

/**
 * A message whose handler kept throwing. It waits at its receiver until it is tried again.
 *
 * @param waiting how many messages from this sender are held, this one included
 * @param failure what the handler last threw
 */
public record ParkedMessage(
    ObjectAddress receiver, ObjectAddress sender, String message, long waiting, String failure) {}
