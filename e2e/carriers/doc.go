// Package carriers tests each way in which datagrams travel: real browsers and programs, each on a
// host of the lab's network, behind its NAT and with its delay and loss. The tests need root, and skip without it.
// They also set the kernel's own TCP beside the stream, and keepers in homes with both kinds of address.
package carriers
