// Package client finds items in the archive, and downloads them from their holders.
// The commands use it, and so do the pages, and keepers when they mend a copy.
package client
