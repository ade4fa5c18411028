# Where the tests' time goes
