/** The binary form of all that is sent or stored. */
package dev.holdfast.replication.wire;
