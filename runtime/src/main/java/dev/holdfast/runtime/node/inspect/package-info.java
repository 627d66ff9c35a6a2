/** Shows operators what objects have stored. It runs none of the application's code. */
package dev.holdfast.runtime.node.inspect;
