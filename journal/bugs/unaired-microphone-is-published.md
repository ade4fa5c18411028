# A dead camera's microphone was published, though another telescope was on air

An outside test of the sources found 35 s of it under `show-sound/`.

The judge of sound asked whether the telescope was *chosen*, which it stays while another stands in. That is right for seconds, since readers leave displaced ones out. Nobody can leave a file out.

Sound is now archived only if the last choice at each moment was of its telescope. Sound from while another stood in is kept for the operator, since the show may have wanted it.
The note of a stand-in can be a moment late, so a sender's file that ends within that moment can still pass. For an encoder at the origin, the switcher itself decides.

TestSoundIsNotWantedFromWhileAnotherTelescopeStoodIn shows it.
