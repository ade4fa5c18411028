//go:build !js

package carrier

import (
	"embed"
	"io/fs"
)

//go:embed js/*.js
var embedded embed.FS

// Scripts holds the JavaScript modules, which must be served from one folder.
var Scripts, _ = fs.Sub(embedded, "js")
