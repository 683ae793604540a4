// Package mirror keeps a kernel's routes the same as a host's table. It has no
// sockets or clocks: it is told what the kernel has, and returns the steps that
// make up the difference, in an order that never uncovers an older location.
package mirror
