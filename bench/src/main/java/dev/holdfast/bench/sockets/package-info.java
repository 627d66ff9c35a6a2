/** {@code bench sockets}: many two-way WebSockets on one object. */
package dev.holdfast.bench.sockets;
