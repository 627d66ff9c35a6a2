/** The threads on which the application's handlers run. */
package dev.holdfast.server.turn;
