package dev.holdfast.forum;

import dev.holdfast.api.Context;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;

/** The object of {@code bench sockets}. It sends each message back, and stores some of them. */
final class Echo {
  private final OrderedMap<String, byte[]> latest;
  private final Sockets clients;

  Echo(Context self) {
    latest = self.map("latest", String.class, byte[].class);
    clients = self.sockets("clients", this::heard, client -> latest.remove(client.id()));
  }

  Socket join() {
    return clients.accept();
  }

  /** A message whose first byte is 1 is stored. */
  private void heard(Socket client, SocketMessage message) {
    byte[] bytes = message.bytes();
    if (bytes[0] == 1) {
      latest.put(client.id(), bytes);
    }
    clients.send(client, bytes);
  }
}
