/** The command line: {@code node}, {@code coordinator}, {@code init} and {@code cluster}. */
package dev.holdfast.server.cli;
