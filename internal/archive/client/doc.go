// Package client moves data into and out of the archive. The commands use it, and so do keepers
// and the origin when they make copies. Its files are grouped by job:
//
//	fetch*    find items, and download them from their holders
//	upload*   send one shelf to several keepers
//	deposit   upload until three hosts have acknowledged, then have the origin sign the entry
//	station*  add a telescope's files, and resume after an interruption
//	receipt   a station's proof of what it added
package client
