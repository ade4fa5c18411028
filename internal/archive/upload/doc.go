// Package upload sends a shelf to several keepers. A Depositor does so until three hosts have acknowledged,
// and then has the origin sign the entry. Stations use it, and so do keepers and the origin when they make copies.
package upload
