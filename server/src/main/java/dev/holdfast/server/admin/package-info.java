/** What an operator can ask a node, on its admin port. */
package dev.holdfast.server.admin;
