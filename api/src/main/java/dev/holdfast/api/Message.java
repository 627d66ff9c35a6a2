package dev.holdfast.api;

/**
 * A kind of message from one object to another. The receiver's class usually holds it as a
 * constant, and handles it with {@link Context#on}; others send it with {@link Context#sender}.
 *
 * @param receiverType the name of the receiving type of object
 * @param name distinguishes it from all else that this type receives
 * @param type what it carries: a {@linkplain Context stored value}
 */
public record Message<M>(String receiverType, String name, Class<M> type) {}
