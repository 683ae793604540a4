module github.com/kestrel-mobile/perch

go 1.26
