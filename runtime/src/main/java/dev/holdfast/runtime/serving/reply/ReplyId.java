package dev.holdfast.runtime.serving.reply;

import dev.holdfast.runtime.port.ObjectAddress;

/** Names a pending reply among those of all objects. */
record ReplyId(ObjectAddress object, String id) {}
