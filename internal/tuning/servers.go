package tuning

import "runtime"

// MayBeServer is false in a browser. It is a constant so that the page need not carry the code that only servers run.
const MayBeServer = runtime.GOOS != "js"

// A node with over ManyChildren no longer looks at them all for each request.
const ManyChildren = 1024
