// Package layout tests the house rules: that the code has the shape that docs/architecture.md describes.
package layout
