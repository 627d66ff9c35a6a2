/**
 * The operator's commands, which look into a running cluster, give it orders, and back it up. They
 * reach it only through its admin ports.
 */
package dev.holdfast.cli.operate;
