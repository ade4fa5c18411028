// Package station adds a telescope's files to the archive, and resumes after an interruption. It only ever reads them.
// It also reads and writes a station's key file, and the receipt that proves what it added.
package station
