package site

// Many static hosts compress nothing, so the scripts and styles are made short before they get there.

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"slices"

	esbuild "github.com/evanw/esbuild/pkg/api"

	"umbra/internal/app/site/lzma"
)

var (
	// licence finds the comments that must stay.
	licence = regexp.MustCompile(`/\*([^*]|\*+[^*/])*Copyright([^*]|\*+[^*/])*\*+/\n|// Copyright.*\n(//.*\n)*`)
	// sentences finds the table in a language's file, which is JSON but for its headings and its last comma.
	sentences = regexp.MustCompile(`(?s)export const sentences = \{(.*),\n\};`)
	heading   = regexp.MustCompile(`(?m)^ *//.*`)
)

// forOldBrowsers are the scripts that must run where the others cannot.
var forOldBrowsers = []string{"guard.js", "fallback.js"}

var loaders = map[string]esbuild.Loader{".js": esbuild.LoaderJS, ".css": esbuild.LoaderCSS}

// shorten minifies the scripts and the styles.
func (f Files) shorten() (err error) {
	for name, text := range f {
		loader, known := loaders[path.Ext(name)]
		if !known || name == hlsLibrary { // that is minified already
			continue
		}
		if isLanguage(name) {
			text, err = withPackedSentences(text)
		}
		if err != nil {
			return fmt.Errorf("the sentences of %s: %w", name, err)
		}
		target := esbuild.ES2022
		if slices.Contains(forOldBrowsers, name) {
			target = esbuild.ES5
		}
		short := esbuild.Transform(string(text), esbuild.TransformOptions{
			Loader: loader, Format: esbuild.FormatESModule, Target: target,
			MinifyWhitespace: true, MinifyIdentifiers: true, MinifySyntax: true,
		})
		if len(short.Errors) > 0 {
			return fmt.Errorf("minifying %s: %s", name, short.Errors[0].Text)
		}
		f[name] = append(slices.Concat(licence.FindAll(text, -1)...), short.Code...)
	}
	return nil
}

// withPackedSentences returns a language's file in a third of its size.
func withPackedSentences(language []byte) ([]byte, error) {
	var table bytes.Buffer
	loose := sentences.Expand(nil, []byte("{$1}"), language, sentences.FindSubmatchIndex(language))
	if err := json.Compact(&table, heading.ReplaceAll(loose, nil)); err != nil {
		return nil, err
	}
	const packed = `import { unpackLZMA } from "./tab/lzma.js";
		export const sentences = JSON.parse(new TextDecoder().decode(unpackLZMA(Uint8Array.from(atob(%q), (c) => c.charCodeAt(0)), %d)));`
	return sentences.ReplaceAllLiteral(language, fmt.Appendf(nil, packed, base64.StdEncoding.EncodeToString(lzma.Pack(table.Bytes())), table.Len())), nil
}
