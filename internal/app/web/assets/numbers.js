// Numbers in fields. "1.000" is a thousand in Madrid and one in Mexico City, and umbra reads only the plain form with a decimal point.

/** How the reader writes numbers. A page is in English also for those whose language it lacks. */
function readersFormat() {
  const page = document.documentElement.lang;
  const locale = page === "en" ? navigator.language : navigator.languages.find((tag) => tag.split("-")[0] === page) ?? page;
  const options = { useGrouping: false, maximumFractionDigits: 9, numberingSystem: "latn" };
  try {
    return new Intl.NumberFormat(locale, options);
  } catch {
    return new Intl.NumberFormat(page, options); // some systems give the browser a tag that is not valid
  }
}

/** The Arabic-Indic digits, in both forms, and then the Arabic decimal and thousands marks. */
const ARABIC = /[\u0660-\u0669\u06f0-\u06f9]|(\u066b)|(\u066c)/g;

const NUMBER = /[\d.,]+(?:[ '’]\d{3}(?!\d)[\d.,]*)*/g;

/** @param {string} typed digits and marks @returns {string | undefined} */
function plainNumber(typed) {
  // Where both readings are possible, the reader's own decimal mark decides.
  const marks = readersFormat().format(0.5).includes(",") ? [",", "."] : [".", ","];
  for (const [decimal, thousands] of [marks, [...marks].reverse()]) {
    const parts = new RegExp(`^(\\d*|[1-9]\\d{0,2}(?:[${thousands} '’]\\d{3})+)(?:[${decimal}](\\d*))?$`).exec(typed);
    if (parts && /\d/.test(typed)) return parts[1].replace(/\D/g, "") + (parts[2] ? `.${parts[2]}` : "");
  }
}

/** Rewrites the numbers that a person has typed as umbra reads them. What is no number is left for umbra to refuse. @param {string} text */
export const fromReader = (text) => text.normalize("NFKC").trim()
  .replace(ARABIC, (digit, decimal, thousands) => (decimal ? forReader("0.5")[1] : thousands ? " " : String(digit.charCodeAt(0) % 16)))
  .replace(NUMBER, (typed) => plainNumber(typed) ?? typed);

/** Rewrites umbra's numbers so that fromReader gives them back. @param {string | number} plain */
export const forReader = (plain) => String(plain).replace(/\d*\.\d+/g, (number) => readersFormat().format(Number(number)));

/**
 * Reads a field in which a bare number means the unit of its label.
 * @param {HTMLInputElement} field
 * @param {string} unit
 */
export function amount(field, unit) {
  const text = fromReader(field.value).replace(/([kmgt]i?)o$/i, "$1B"); // French counts octets
  return /^\d*\.?\d+$/.test(text) ? `${text} ${unit}` : text;
}
