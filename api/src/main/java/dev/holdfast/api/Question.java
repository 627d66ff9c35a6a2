package dev.holdfast.api;

/**
 * A kind of {@link Message} whose receiver answers. The asker does not wait: the answer comes back
 * as a message, in a later turn. See {@link Context#asker}.
 *
 * @param receiverType the name of the answering type of object
 * @param name distinguishes it from all else that this type receives
 * @param type what it carries: a {@linkplain Context stored value}
 * @param answerType what comes back: a stored value too
 */
public record Question<Q, A>(
    String receiverType, String name, Class<Q> type, Class<A> answerType) {}
