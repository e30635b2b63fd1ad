// Package models has only tests. They visit every state of a small protocol, and run none of the product's code.
package models
