// Package pace limits how often work is done, and how much of it others may cause.
package pace
