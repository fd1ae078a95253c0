// Package layout tests the house rules: that the code has the shape that docs/design.md describes.
package layout
