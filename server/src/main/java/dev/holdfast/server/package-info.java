/**
 * The real world around {@code replication} and {@code runtime}: threads, sockets and disks. Start
 * at {@code node.Assembly}, which wires the parts that carry a request.
 *
 * <p>A write meets them in this order:
 *
 * <ol>
 *   <li>{@code http} reads it, and carries it to the {@code loop}, which forwards it over a {@code
 *       link} unless this node is the owner.
 *   <li>{@code turn} runs its handler, and hands the entry and the outputs back to the loop.
 *   <li>{@code disk} syncs the entry, while {@code link} sends it to the followers' disks.
 *   <li>Once the output gate opens, the reply leaves by {@code http}, outside calls by {@code
 *       call}, and pushes by each relay's {@code feed}.
 *   <li>Later, {@code store} applies the entry.
 * </ol>
 *
 * <p>The operator's {@code admin} and {@code backup} are off that path, as is the {@code
 * rehearsal}. {@code metrics} and {@code process} serve the rest.
 */
package dev.holdfast.server;
