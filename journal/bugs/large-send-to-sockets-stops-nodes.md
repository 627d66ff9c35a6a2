# One message halted owner after owner

**Fixed.** A frame is bounded whatever a turn sends, and a turn may send 32 MiB.

**How it showed.** An independent test of clients and sockets had one turn, which wrote nothing, send 200 kB to each of 200 guests. The owner failed the check of a frame's size and halted. The entry node sent the input again, and the next owner halted too.

**Cause.** A turn's whole delivery went into one frame. Only a turn that writes had a limit.

**Fix.** A large delivery that is not stored goes message by message (`Delivery.pieces`). A stored one has 4 MiB at most, and stays whole. So no frame of a stream passes 4.25 MiB. A batch of inputs passes 128 KiB by one message at most, and a receipt has five numbers.
`SocketTurn.send` throws beyond 32 MiB, which bounds a turn's memory.

**Cost.** A turn that sent over 32 MiB, spread over nodes or on the owner's own, worked before and now fails. The limit of writes, 4 MiB, would have been simpler, but would have refused 100 kB for each of 200 guests.

**Tests.** `SocketStoriesTest.aTurnMaySendMoreThanOneFrameHolds` and `aTurnThatSendsTooMuchIsUndoneAndClosesOnlyItsOwnSocket`.
