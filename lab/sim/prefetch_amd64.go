package sim

func prefetchLines(from, bytes uintptr)
