package tuning

// A node with over ManyChildren no longer looks at them all for each request.
const ManyChildren = 1024
