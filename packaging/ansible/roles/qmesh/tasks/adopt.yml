---
- name: Have the services start the package's programs
  ansible.builtin.command:
    argv: [sh, -c, "{{ qmesh_adopt_package }}"]
  when: qmesh_package | length > 0 and (qmesh_to_install or qmesh_outdated)
  changed_when: true
  failed_when: false # The check that follows says why.
