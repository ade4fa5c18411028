# A viewer of the small picture knew no keeper

**Found by** a tester in a browser. With "Save data", every marker from before the viewer had joined was "missing", and after the end no keeper answered.

**Cause.** Only the full picture's bulletins named keepers, and the status was that of the full picture's node alone.

**Fix.** Both trees name the same keepers, and a viewer takes them from either.

**Cost.** Each bulletin of the small tree carries up to three addresses more.

**Test.** TestAViewerOfTheSmallPictureGoesBackToBeforeItJoined.
