// What keepers and a web host have in common.

/** The first byte of an answer. */
export const [ANSWERED, UNAVAILABLE, BUSY] = [0, 1, 2];
