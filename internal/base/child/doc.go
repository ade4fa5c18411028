// Package child ties the lives of other programs to this one.
package child
